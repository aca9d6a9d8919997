// The list of resources, and one resource's matrix.

import { getJson } from "../api.js";
import { createRetestButton } from "../components/actions.js";
import { loadMapNotices } from "../components/coverage.js";
import {
  createCard,
  createEmptyMessage,
  createFilterField,
  createForm,
  createLink,
  createPageHeading,
  createResourceLink,
  createTable,
  joinNodes,
} from "../components/elements.js";
import { createMatrix, getCellCode } from "../components/matrix.js";
import { loadPaginatedList } from "../components/pagination.js";
import { createStopButton } from "../components/stop_dialog.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatPlural } from "../format.js";
import { replaceParameters } from "../routes.js";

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

function createFilteredMatrix(
  { resource, senders, receivers, rows, notes, possibly_indirect_pairs: indirectPairs },
  { senders: senderText = "", receivers: receiverText = "" },
) {
  const findIndexes = (ids, text) =>
    [...ids.keys()]
      .filter((index) => ids[index].toLowerCase().includes(text.toLowerCase()))
      .sort((first, second) => NUMERIC_COLLATOR.compare(ids[first], ids[second]));
  const [columnIndexes, rowIndexes] = [
    findIndexes(senders, senderText),
    findIndexes(receivers, receiverText),
  ];
  if (columnIndexes.length === 0 || rowIndexes.length === 0) return createEmptyMessage("No pairs.");
  return createMatrix({
    resource: resource.id,
    indirectPairs,
    senders: columnIndexes.map((index) => senders[index]),
    receivers: rowIndexes.map((index) => receivers[index]),
    rows: rowIndexes.map((row) =>
      columnIndexes.map((column) => getCellCode(rows[row][column], notes[row][column])).join(""),
    ),
  });
}

export async function renderResourcePage(parameters, signal) {
  const { sweep } = parameters;
  const [matrix, notices] = await Promise.all([
    getJson("resource", { id: parameters.id, sweep }),
    loadMapNotices({ sweep, resource: parameters.id }, signal),
  ]);
  const { id } = matrix.resource;
  const container = createElement("div.stack", {}, createFilteredMatrix(matrix, parameters));
  function applyFilters(values) {
    replaceParameters({ ...values, row: null, column: null });
    setChildren(container, createFilteredMatrix(matrix, values));
  }
  const filters = createForm(
    "controls",
    applyFilters,
    createFilterField("Sender contains", "senders", parameters),
    createFilterField("Receiver contains", "receivers", parameters),
    createElement("button", {}, "Filter"),
  );
  const details = [
    matrix.resource.kind,
    formatPlural(matrix.resource.member_count, "loop"),
    createLink("couplings", { resource: id }, "Ranked couplings and graph"),
  ];
  const actions = [
    createRetestButton("Retest resource", () => ({ resources: [id] })),
    createStopButton("Stop resource", [id]),
  ];
  return [
    createPageHeading(id, joinNodes(details, " · "), !sweep && actions),
    notices,
    createCard("Pair matrix", filters, container),
  ];
}
