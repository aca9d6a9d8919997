// The operator's actions, each behind a confirmation dialog. Readers get no buttons.

import { postJson } from "../api.js";
import { describeStopScope } from "../descriptions.js";
import { createElement, setChildren } from "../dom.js";
import { refreshLiveStatus } from "../live_status.js";
import { openPage } from "../routes.js";
import { isOperator } from "../session.js";
import { createButton, createErrorMessage, createForm, createInputField, createNotice } from "./elements.js";

const SWEEP_ACTIONS = {
  start: ["Start sweep", "sweeps", "Loops will hold and push their parameters to the configured extremes."],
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

function openDialog(title, createContent) {
  const dialog = createElement("dialog", { "aria-label": title, onclose: () => dialog.remove() });
  setChildren(
    dialog,
    createElement("h2", {}, title),
    createContent(() => dialog.close()),
  );
  document.body.append(dialog);
  dialog.showModal();
}

function createConfirmationForm({ label, description, createFields, sendRequest, isDangerous }, closeDialog) {
  const errorContainer = createElement("div");
  async function submitAction(values) {
    try {
      await sendRequest(values);
      closeDialog();
      openPage("operations", { sweep: null });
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

function createActionButton(action, attributes = {}) {
  const confirmAction = () =>
    openDialog(action.label, (closeDialog) => createConfirmationForm(action, closeDialog));
  return isOperator() && createButton(action.label, confirmAction, attributes);
}

function reportPartialStop({ unreached_nodes: unreachedNodes }) {
  const advice =
    unreachedNodes.length > 0
      ? `These nodes were not reached: ${unreachedNodes.join(", ")}. Repeat the stop on each of them.`
      : "All configured peer nodes received it.";
  openDialog("The stop is partial", (closeDialog) =>
    createForm(
      "stack",
      closeDialog,
      createNotice("warning", `This node has no quorum and saved the stop locally. ${advice}`),
      createElement("button", {}, "Close"),
    ),
  );
}

/** `resources` is empty for the whole fleet. */
export function createStopButton(label, resources) {
  return createActionButton(
    {
      label,
      description: `Ends every push and hold on ${describeStopScope({ resources })} now. No experiment starts there until the stop is released.`,
      isDangerous: true,
      createFields: () => createInputField("Reason (optional)", { name: "reason" }),
      async sendRequest({ reason }) {
        const result = await postJson("stops", {
          resources: resources.length > 0 ? resources : undefined,
          reason,
        });
        if (result.is_partial) reportPartialStop(result);
      },
    },
    { class: resources.length === 0 && "destructive" },
  );
}

export function createStopReleaseButton(stop) {
  return createActionButton(
    {
      label: "Release stop",
      description: `Holds and pushes may start again on ${describeStopScope(stop)}.`,
      sendRequest: () => postJson("stops/release", { id: stop.id }),
    },
    { "data-stop": stop.id },
  );
}

export function createQuarantineReleaseButton({ loop }) {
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
      sendRequest: ({ reason }) => postJson("quarantines/release", { loop, reason }),
    },
    { "data-loop": loop },
  );
}

export function createSweepButton(actionName) {
  const [label, path, description] = SWEEP_ACTIONS[actionName];
  return createActionButton({ label, description, sendRequest: () => postJson(path) });
}

export function createRetestButton(label, scope) {
  return createActionButton({
    label,
    description:
      "The senders will push, and the loops that share their resources will hold, until each pair is measured again.",
    sendRequest: () => postJson("sweeps/retest", scope),
  });
}
