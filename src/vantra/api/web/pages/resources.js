// The list of resources, and one resource's matrix.

import { getJson } from "../api.js";
import { createRetestButton, createStopButton } from "../components/actions.js";
import {
  createCard,
  createEmptyMessage,
  createForm,
  createInputField,
  createLink,
  createPageHeading,
  createResourceLink,
  createTable,
  joinNodes,
} from "../components/elements.js";
import { createMatrix } from "../components/matrix.js";
import { loadPaginatedList } from "../components/pagination.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatPlural } from "../format.js";

const NUMERIC_COLLATOR = new Intl.Collator("en-US", { numeric: true });

export function createResourceTable(resources) {
  if (resources.length === 0) return createEmptyMessage("No resources.");
  const rows = resources.map(({ id, kind, member_count: memberCount }) => [
    createResourceLink(id),
    kind,
    formatCount(memberCount),
    createLink("couplings", { resource: id }, "Ranked list"),
  ]);
  return createTable(["Resource", "Kind", "Loops", "Couplings"], rows);
}

export async function renderResourcesPage() {
  return [
    createPageHeading("Resources", "Open a resource for the matrix of its pairs, or search for it by id."),
    createCard(
      "Resources of the current fleet",
      await loadPaginatedList("resources", {}, createResourceTable),
    ),
  ];
}

function createFilteredMatrix({ senders, receivers, rows }, { sender = "", receiver = "" }) {
  const findIndexes = (ids, text) =>
    [...ids.keys()]
      .filter((index) => ids[index].toLowerCase().includes(text.toLowerCase()))
      .sort((first, second) => NUMERIC_COLLATOR.compare(ids[first], ids[second]));
  const [columnIndexes, rowIndexes] = [findIndexes(senders, sender), findIndexes(receivers, receiver)];
  if (columnIndexes.length === 0 || rowIndexes.length === 0) return createEmptyMessage("No pairs.");
  return createMatrix({
    senders: columnIndexes.map((index) => senders[index]),
    receivers: rowIndexes.map((index) => receivers[index]),
    rows: rowIndexes.map((row) => columnIndexes.map((column) => rows[row][column]).join("")),
  });
}

export async function renderResourcePage({ id, sweep }) {
  const matrix = await getJson("resource", { id, sweep });
  const container = createElement("div.stack", {}, createFilteredMatrix(matrix, {}));
  const filters = createForm(
    "controls",
    (values) => setChildren(container, createFilteredMatrix(matrix, values)),
    createInputField("Sender contains", { name: "sender" }),
    createInputField("Receiver contains", { name: "receiver" }),
    createElement("button", {}, "Filter"),
  );
  const details = [
    matrix.resource.kind,
    formatPlural(matrix.resource.member_count, "loop"),
    createLink("couplings", { resource: id }, "Ranked couplings and graph"),
  ];
  const actions = [
    createRetestButton("Retest resource", { resources: [id] }),
    createStopButton("Stop resource", [id]),
  ];
  return [
    createPageHeading(id, joinNodes(details, " · "), !sweep && actions),
    createCard("Pair matrix", filters, container),
  ];
}
