// One loop: its couplings in both directions, its configuration and all of its pairs.

import { getJson } from "../api.js";
import { createRetestButton } from "../components/actions.js";
import { loadLoopCostCard } from "../components/costs.js";
import { createCouplingSelection } from "../components/coupling_list.js";
import { loadMapNotices } from "../components/coverage.js";
import { createDiagnosisButton } from "../components/diagnosis.js";
import {
  createCard,
  createEmptyMessage,
  createErrorMessage,
  createForm,
  createInputField,
  createLink,
  createPageHeading,
  createResourceLinks,
  createTable,
  joinNodes,
} from "../components/elements.js";
import { createInvestigationButton, loadInvestigationCard } from "../components/investigation.js";
import { createPaginatedList } from "../components/pagination.js";
import { createPairTable } from "../components/pair_table.js";
import { createElement, setChildren } from "../dom.js";
import { openPage } from "../routes.js";

function createParametersCard({ parameters }) {
  const rows = Object.entries(parameters ?? {}).map(([name, { low, neutral, high }]) => [
    name,
    low,
    neutral,
    high,
  ]);
  return createCard(
    "Parameters",
    rows.length > 0
      ? createTable(["Name", "Low", "Neutral", "High"], rows)
      : createEmptyMessage("None: this loop only monitors."),
  );
}

function createChannelsCard(loop) {
  const rows = (loop.channels ?? []).map(({ id, unit, goal, min, max, resources }) => [
    id,
    unit,
    goal ?? "none",
    [min !== undefined && `≥ ${min}`, max !== undefined && `≤ ${max}`].filter(Boolean).join(", ") || "none",
    createResourceLinks(resources ?? loop.resources),
  ]);
  return createCard(
    "Channels",
    rows.length > 0
      ? createTable(["Channel", "Unit", "Goal", "Guardrail", "Resources"], rows)
      : createEmptyMessage("None."),
  );
}

function createPairsCard(title, pairs, parameterName) {
  const rankPair = ({ status, reason }) => ({ coupled: 0, uncoupled: reason ? 1 : 2 })[status] ?? 1;
  const sortedPairs = pairs.toSorted((first, second) => rankPair(first) - rankPair(second));
  return createCard(
    title,
    pairs.length > 0
      ? createPaginatedList(sortedPairs, createPairTable, parameterName)
      : createEmptyMessage("None."),
  );
}

function createCouplingsSection(title, verdicts, pairs, parameterName) {
  const isMeasured = pairs.every(
    (pair) => !pair.is_open && !pair.reason && !pair.is_outdated && pair.status !== "not_measured",
  );
  return createElement(
    "section.stack",
    { "aria-label": title },
    createElement("h2", {}, title),
    verdicts.length > 0
      ? createPaginatedList(verdicts, createCouplingSelection, parameterName)
      : createEmptyMessage(isMeasured ? "None was found." : "Unknown: not all of these pairs are measured."),
  );
}

function createPairForm(sender, sweep, errorContainer) {
  const openPair = ({ receiver }) =>
    getJson("pair", { sender, receiver, sweep }).then(
      (pair) => openPage("pair", { sender, receiver: pair.receiver }),
      (error) => setChildren(errorContainer, createErrorMessage(error)),
    );
  return createForm(
    "controls",
    openPair,
    createInputField("Effect on another loop", { name: "receiver", placeholder: "loop id", required: true }),
    createElement("button", {}, "Open pair"),
  );
}

export async function renderLoopPage({ id, sweep }, signal) {
  const [{ loop, incoming, outgoing }, couplings, notices, investigation, costs] = await Promise.all([
    getJson("loop", { id, sweep }),
    getJson("loop/couplings", { id, sweep }),
    loadMapNotices({ sweep, loop: id }, signal),
    !sweep && loadInvestigationCard(id, signal),
    !sweep && loadLoopCostCard(id),
  ]);
  const details = [
    loop.kind ? `Loop of kind ${loop.kind}` : "Loop",
    loop.owner && ["owned by ", createLink("couplings", { owner: loop.owner }, loop.owner)],
    ["on ", createResourceLinks(loop.resources)],
    loop.fenced_actuator && "fenced actuator",
  ];
  const errorContainer = createElement("div.stack");
  return [
    createPageHeading(
      loop.id,
      joinNodes(details, " · "),
      createPairForm(loop.id, sweep, errorContainer),
      !sweep && incoming.length > 0 && createInvestigationButton(loop.id),
      !sweep && createRetestButton("Retest loop", () => ({ loops: [loop.id] })),
      !sweep && couplings.outgoing.length > 0 && createDiagnosisButton("Diagnose", { senders: [loop.id] }),
    ),
    errorContainer,
    notices,
    investigation,
    createCouplingsSection(
      `Incoming: loops that affect ${loop.id}`,
      couplings.incoming,
      incoming,
      "incoming_page",
    ),
    createCouplingsSection(
      `Outgoing: loops that ${loop.id} affects`,
      couplings.outgoing,
      outgoing,
      "outgoing_page",
    ),
    costs,
    createElement("div.columns", {}, createParametersCard(loop), createChannelsCard(loop)),
    createElement(
      "div.columns",
      {},
      createPairsCard("Pairs as sender", outgoing, "sender_page"),
      createPairsCard("Pairs as receiver", incoming, "receiver_page"),
    ),
  ];
}
