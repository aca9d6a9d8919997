// The pairs for which a sweep reached no verdict.

import { getJson } from "../api.js";
import { createRetestButton } from "../components/actions.js";
import { loadChangeNotice } from "../components/coverage.js";
import {
  createCard,
  createEmptyMessage,
  createFilterField,
  createForm,
  createLink,
  createPageHeading,
  createSelectField,
  createTable,
} from "../components/elements.js";
import { handleFilterError } from "../components/errors.js";
import { loadItems, loadPaginatedList } from "../components/pagination.js";
import { createPairTable } from "../components/pair_table.js";
import { loadSuspects } from "../components/suspects.js";
import { createElement } from "../dom.js";
import { formatCount, formatEnumValue, formatPlural } from "../format.js";
import { watchSweepBoundaries } from "../live_status.js";
import { reloadPage, updateParameters } from "../routes.js";
import { session } from "../session.js";

// Keeps the request within the API's limit on a body, also with the longest ids.
const MAX_RETEST_PAIRS = 2000;

function createFilters(parameters) {
  const reasonOptions = [
    ["", "Any"],
    ...Object.keys(session.reasons)
      .sort()
      .map((reason) => [reason, formatEnumValue(reason)]),
  ];
  return createForm(
    "controls",
    updateParameters,
    createSelectField("Reason", "reason-filter", reasonOptions, parameters.reason, (reason) =>
      updateParameters({ reason }),
    ),
    createFilterField("Loop", "loop", parameters),
    createFilterField("Resource", "resource", parameters),
    createElement("button", { id: "apply-filters" }, "Filter"),
  );
}

/** The retest continues the displayed `snapshot`, so it has no pair that became undecided later. */
function createSelectionRetestButton(query, snapshot, pairCount) {
  const label = `Retest ${pairCount > MAX_RETEST_PAIRS ? "the first " : ""}${formatPlural(Math.min(pairCount, MAX_RETEST_PAIRS), "pair")}`;
  return createRetestButton(label, async () => {
    const { items } = await loadItems("pairs", query, MAX_RETEST_PAIRS, { ...snapshot });
    return { pairs: items.slice(0, MAX_RETEST_PAIRS).map(({ sender, receiver }) => [sender, receiver]) };
  });
}

async function loadUndecidedPairs({ sweep, loop, resource, reason }) {
  const query = { status: "undecided", sweep, loop, resource, reason };
  const snapshot = {};
  const [coverage, list, suspects] = await Promise.all([
    getJson("coverage", { sweep, loop, resource }),
    loadPaginatedList("pairs", query, createPairTable, "page", snapshot),
    !sweep && loadSuspects({ loop, resource }, reason),
  ]);
  const pairCount = reason ? (coverage.undecided_reasons[reason] ?? 0) : coverage.undecided_count;
  const pendingCount = coverage.open_count + coverage.not_measured_count;
  const pendingText =
    pendingCount > 0 && ` Not measured yet, and not listed here: ${formatPlural(pendingCount, "pair")}.`;
  if (pairCount === 0)
    return [suspects, createEmptyMessage("No pair in this selection is undecided.", pendingText)];
  const rows = Object.entries(coverage.undecided_reasons)
    .filter(([name]) => !reason || name === reason)
    .map(([name, count]) => [
      createLink("undecided", { loop, resource, reason: name }, formatEnumValue(name)),
      formatCount(count),
      session.reasons[name].remedy,
    ]);
  return [
    suspects,
    createCard(
      "Reasons",
      createElement(
        "div.heading",
        {},
        createElement(
          "p",
          {},
          `Undecided: ${formatCount(pairCount)} of ${formatPlural(coverage.pair_count, "pair")}.`,
          pendingText,
        ),
        !sweep && createSelectionRetestButton(query, snapshot, snapshot.total_count ?? pairCount),
      ),
      createTable(["Reason", "Pairs", "What would help"], rows),
    ),
    createCard("Pairs", list),
  ];
}

export async function renderUndecidedPage(parameters, signal) {
  const { sweep, loop, resource } = parameters;
  if (!sweep) watchSweepBoundaries(reloadPage, signal);
  return [
    createPageHeading(
      "Undecided pairs",
      "These pairs may or may not be coupled. Remove the cause, then retest them.",
      createFilters(parameters),
    ),
    !sweep && (await loadChangeNotice(["coverage", "suspects"], { loop, resource }, signal)),
    await loadUndecidedPairs(parameters).catch(handleFilterError),
  ];
}
