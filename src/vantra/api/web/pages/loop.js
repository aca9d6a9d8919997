// One loop: its couplings in both directions, its configuration and all of its pairs.

import { getJson } from "../api.js";
import { createRetestButton } from "../components/actions.js";
import { createCouplingSelection } from "../components/coupling_list.js";
import {
  createCard,
  createEmptyMessage,
  createForm,
  createInputField,
  createLink,
  createPageHeading,
  createResourceLinks,
  createTable,
  joinNodes,
} from "../components/elements.js";
import { createPaginatedList, loadPaginatedList } from "../components/pagination.js";
import { createPairTable } from "../components/pair_table.js";
import { createElement } from "../dom.js";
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

function createPairsCard(title, pairs) {
  const rankPair = ({ status }) => ({ coupled: 0, uncoupled: 2 })[status] ?? 1;
  const sortedPairs = pairs.toSorted((first, second) => rankPair(first) - rankPair(second));
  return createCard(
    title,
    pairs.length > 0 ? createPaginatedList(sortedPairs, createPairTable) : createEmptyMessage("None."),
  );
}

export async function renderLoopPage({ id, sweep }) {
  const renderCouplings = (verdicts, offset) =>
    verdicts.length > 0
      ? createCouplingSelection(verdicts, offset)
      : createEmptyMessage("The map has no coupling of this loop.");
  const [{ loop, incoming, outgoing }, couplings] = await Promise.all([
    getJson("loop", { id, sweep }),
    loadPaginatedList("couplings", { loop: id, sweep }, renderCouplings),
  ]);
  const details = [
    loop.kind ? `Loop of kind ${loop.kind}` : "Loop",
    loop.owner && ["owned by ", createLink("couplings", { owner: loop.owner }, loop.owner)],
    ["on ", createResourceLinks(loop.resources)],
    loop.fenced_actuator && "fenced actuator",
  ];
  const pairForm = createForm(
    "controls",
    ({ receiver }) => openPage("pair", { sender: id, receiver }),
    createInputField("Effect on another loop", { name: "receiver", placeholder: "loop id", required: true }),
    createElement("button", {}, "Open pair"),
  );
  return [
    createPageHeading(
      id,
      joinNodes(details, " · "),
      pairForm,
      !sweep && createRetestButton("Retest loop", { loops: [id] }),
    ),
    couplings,
    createElement("div.columns", {}, createParametersCard(loop), createChannelsCard(loop)),
    createElement(
      "div.columns",
      {},
      createPairsCard("Pairs as sender", outgoing),
      createPairsCard("Pairs as receiver", incoming),
    ),
  ];
}
