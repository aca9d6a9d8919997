// The emergency stop. Its dialog always says whether a stop was made, and how else to make one.

import { postJson } from "../api.js";
import { describeStopScope } from "../descriptions.js";
import { createElement, setChildren } from "../dom.js";
import { capitalizeText } from "../format.js";
import { refreshLiveStatus } from "../live_status.js";
import { openPage } from "../routes.js";
import { isOperator, session } from "../session.js";
import { openDialog } from "./dialog.js";
import {
  createButton,
  createErrorMessage,
  createForm,
  createInputField,
  createNotice,
  createPeerLinks,
} from "./elements.js";

const SLOW_RESPONSE_MILLISECONDS = 2000;

// By scope, the id of a request without an answer. A retry reuses it, so that it makes no second stop.
const pendingStopIds = new Map();

async function requestStop(resources, reason) {
  const scope = resources.join();
  const isRetry = pendingStopIds.has(scope);
  if (!isRetry) pendingStopIds.set(scope, crypto.randomUUID().slice(-12));
  const body = {
    id: pendingStopIds.get(scope),
    resources: resources.length > 0 ? resources : undefined,
    reason,
  };
  try {
    const result = await postJson("stops", body);
    pendingStopIds.delete(scope);
    return result;
  } catch (error) {
    const wasReleased = isRetry && error.status === 409;
    error.isOutcomeKnown = !isRetry && error.status >= 400 && error.status < 500;
    if (wasReleased || error.isOutcomeKnown) pendingStopIds.delete(scope);
    if (wasReleased) return requestStop(resources, reason);
    throw error;
  }
}

function createAlternatives(resources) {
  const command = ["vantra stop", ...resources.map((id) => `--resource ${id}`)].join(" ");
  return createElement(
    "p",
    {},
    "You can also run ",
    createElement("code", {}, command),
    session.peerUrls.length > 0 && [", or stop from another node: ", createPeerLinks()],
    ".",
  );
}

function describeFailure({ isOutcomeKnown, message, status }) {
  const outcome = isOutcomeKnown ? "No stop was made." : "The stop is not confirmed.";
  const advice = [401, 403].includes(status)
    ? "Sign in with a valid operator credential and repeat it."
    : "Repeating it makes no second stop.";
  return `${outcome} ${capitalizeText(message)}. ${advice}`;
}

function reportPartialStop({ unreached_nodes: unreachedNodes, is_durable: isDurable }) {
  const outcome = isDurable
    ? "This node has no quorum and saved the stop locally."
    : "The stop is in force but not saved: this node has no quorum, and its disk refused it. A restart of the node loses it.";
  const advice =
    unreachedNodes.length > 0
      ? `These nodes were not reached: ${unreachedNodes.join(", ")}. Repeat the stop on each of them.`
      : "All configured peer nodes received it.";
  openDialog("The stop is partial", (closeDialog) =>
    createForm(
      "stack",
      closeDialog,
      createNotice("warning", `${outcome} ${advice}`),
      createElement("button", {}, "Close"),
    ),
  );
}

function createStopForm(label, resources, closeDialog) {
  const statusContainer = createElement("div.stack", { "aria-live": "assertive" });
  let isConfirmed = false;
  async function submitStop({ reason }) {
    setChildren(statusContainer, createNotice("info", "Sending the stop…"));
    const slowNotice = createNotice(
      "warning",
      `The stop is not confirmed yet: ${location.host} has not answered.`,
    );
    const timer = setTimeout(
      () => setChildren(statusContainer, slowNotice, createAlternatives(resources)),
      SLOW_RESPONSE_MILLISECONDS,
    );
    try {
      const result = await requestStop(resources, reason);
      if (isConfirmed) return;
      isConfirmed = true;
      closeDialog();
      if (result.is_partial) reportPartialStop(result);
      openPage("operations", { sweep: null });
      refreshLiveStatus();
    } catch (error) {
      setChildren(
        statusContainer,
        createErrorMessage({ message: describeFailure(error) }),
        createAlternatives(resources),
      );
    } finally {
      clearTimeout(timer);
    }
  }
  return createForm(
    "stack",
    // Not awaited, so that a request that hangs does not block a retry.
    (values) => void submitStop(values),
    createElement(
      "p",
      {},
      `Ends every push and hold on ${describeStopScope({ resources })} now. No experiment starts there until the stop is released.`,
    ),
    createInputField("Reason (optional)", { name: "reason", maxlength: 1000 }),
    statusContainer,
    createElement(
      "div.controls",
      {},
      createButton("Close", closeDialog),
      createElement("button.destructive", {}, label),
    ),
  );
}

/** `resources` is empty for the whole fleet. */
export function createStopButton(label, resources) {
  const confirmStop = () => openDialog(label, (closeDialog) => createStopForm(label, resources, closeDialog));
  return isOperator() && createButton(label, confirmStop, { class: resources.length === 0 && "destructive" });
}
