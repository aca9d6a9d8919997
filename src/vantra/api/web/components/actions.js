// The operator's actions, each behind a confirmation dialog. Readers get no buttons.

import { postJson } from "../api.js";
import { describeStopScope } from "../descriptions.js";
import { createElement, setChildren } from "../dom.js";
import { capitalizeText, formatPlural } from "../format.js";
import { liveStatus, refreshLiveStatus } from "../live_status.js";
import { openPage } from "../routes.js";
import { isOperator } from "../session.js";
import { openDialog } from "./dialog.js";
import { createButton, createErrorMessage, createForm, createInputField } from "./elements.js";
import { createSweepFields, parseSweepFields } from "./sweep_fields.js";

const SWEEP_ACTIONS = {
  pause: [
    "Pause sweep",
    "sweeps/pause",
    "Current holds and pushes end. The evidence is kept until the sweep is resumed.",
  ],
  resume: ["Resume sweep", "sweeps/resume", "Holds and pushes start again."],
  cancel: [
    "Cancel sweep",
    "sweeps/cancel",
    "Holds end and the sweep cannot be resumed. Saved verdicts remain.",
  ],
};

const openOperationsPage = () => openPage("operations", { sweep: null });

function createConfirmationForm(action, closeDialog) {
  const { label, description, createFields, sendRequest, isDangerous, onSuccess = openOperationsPage } = action;
  const errorContainer = createElement("div");
  async function submitAction(values) {
    try {
      await sendRequest(values);
      closeDialog();
      onSuccess();
    } catch (error) {
      setChildren(errorContainer, createErrorMessage(error));
    }
    refreshLiveStatus();
  }
  const submitButton = createElement(isDangerous ? "button.destructive" : "button.primary", {}, label);
  const buttons = createElement("div.controls", {}, createButton("Close", closeDialog), submitButton);
  return createForm(
    "stack",
    submitAction,
    createElement("p", {}, description),
    createFields?.(),
    errorContainer,
    buttons,
  );
}

export function createActionButton(action, attributes = {}) {
  const confirmAction = () =>
    openDialog(action.label, (closeDialog) => createConfirmationForm(action, closeDialog));
  return isOperator() && createButton(action.label, confirmAction, attributes);
}

/** Describe the stops other than `stop` that are in force now. */
function describeRelease(stop, scope) {
  const otherScopes = (liveStatus.stops ?? [])
    .filter((status) => status.stop.id !== stop.id)
    .map((status) => describeStopScope(status.stop, status.unknown_resources));
  return otherScopes.length === 0
    ? `Holds and pushes may start again on ${scope}.`
    : `This ends one stop on ${scope}. Still in force: ${formatPlural(otherScopes.length, "other stop")}, on ` +
        `${[...new Set(otherScopes)].join("; ")}. Holds and pushes may start again only elsewhere.`;
}

export function createStopReleaseButton(stop, scope) {
  return createActionButton(
    {
      label: "Release stop",
      get description() {
        return describeRelease(stop, scope);
      },
      sendRequest: () => postJson("stops/release", { id: stop.id }),
    },
    { "data-stop": stop.id, "data-scope": scope },
  );
}

export function createQuarantineReleaseButton({ loop, token }) {
  return createActionButton(
    {
      label: "Release quarantine",
      description: `Other loops will push on the resources of ${loop} again. If its push is still in force, the two add up.`,
      isDangerous: true,
      createFields: () => [
        createInputField("Reason", { name: "reason", required: true }),
        createElement(
          "label",
          {},
          createElement("input", { type: "checkbox", required: true }),
          " The sender's process is dead and its actuator is at neutral.",
        ),
      ],
      sendRequest: ({ reason }) => postJson("quarantines/release", { loop, reason, token }),
    },
    { "data-loop": loop, "data-token": token },
  );
}

/** The action names `sweepId`, so that a dialog that was left open cannot act on a later sweep. */
export function createSweepButton(actionName, sweepId, noun = "sweep") {
  const [sweepLabel, path, consequence] = SWEEP_ACTIONS[actionName];
  const label = sweepLabel.replace("sweep", noun);
  const description = `${capitalizeText(noun)} ${sweepId}: ${consequence.replace("sweep", noun)}`;
  return createActionButton(
    { label, description, sendRequest: () => postJson(path, { id: sweepId }) },
    { "data-sweep": sweepId },
  );
}

/** `loadScope` gives the pairs of a retest, or nothing for a full sweep. A dialog starts what it has priced. */
function createMeasurementButton(label, description, path, loadScope) {
  let scope;
  return createActionButton({
    label,
    description,
    createFields() {
      scope = loadScope();
      return createSweepFields(() => scope);
    },
    sendRequest: async (values) => postJson(path, { ...(await scope), ...parseSweepFields(values) }),
  });
}

export const createStartButton = () =>
  createMeasurementButton(
    "Start sweep",
    "Loops will hold and push their parameters to the configured extremes.",
    "sweeps",
    () => undefined,
  );

export const createRetestButton = (label, loadScope) =>
  createMeasurementButton(
    label,
    "The senders will push, and the loops that share their resources will hold, until each pair is measured again. " +
      "The evidence that these pairs have collected so far is discarded.",
    "sweeps/retest",
    loadScope,
  );
