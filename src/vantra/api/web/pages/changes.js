// Couplings that are new, resolved or changed since an earlier sweep.

import { getJson } from "../api.js";
import { createEffectList, createVerdictBadges } from "../components/coupling_list.js";
import { loadMapNotices } from "../components/coverage.js";
import {
  createBadge,
  createCard,
  createEmptyMessage,
  createLink,
  createNotice,
  createPageHeading,
  createPairLink,
  createSelectField,
  createTable,
} from "../components/elements.js";
import { loadPaginatedList } from "../components/pagination.js";
import {
  createMapSelector,
  formatSweepOption,
  hasArchivedMap,
  loadSweeps,
} from "../components/sweep_selector.js";
import { classifyCoupling, describeBounds } from "../descriptions.js";
import { createElement } from "../dom.js";
import { formatEnumValue, formatPlural } from "../format.js";
import { watchSweepBoundaries } from "../live_status.js";
import { reloadPage, updateParameters } from "../routes.js";

const KIND_OPTIONS = [
  ["", "All"],
  ...["new", "resolved", "changed", "unconfirmed"].map((kind) => [kind, formatEnumValue(kind)]),
];

const createVerdictSummary = (verdict) => [createVerdictBadges(verdict), createEffectList(verdict)];

function createClearanceSummary({ clearance, after_status: status }) {
  if (!status.startsWith("uncoupled")) return formatEnumValue(status);
  return [
    createElement("p", {}, `Uncoupled. ${describeBounds(clearance)}`),
    clearance && createVerdictBadges(clearance),
  ];
}

function selectSeverity({ kind, before, after }) {
  if (after) return classifyCoupling(after).severity;
  if (kind === "unconfirmed") return "warning";
  return before.harmful ? "success" : "neutral";
}

function createChangeTable(changes) {
  const rows = changes.map((change) => [
    createBadge(formatEnumValue(change.kind), selectSeverity(change)),
    createPairLink(change),
    change.before
      ? createVerdictSummary(change.before)
      : [
          formatEnumValue(change.before_status),
          change.is_marginal &&
            ". The effect is near the smallest of interest, so that sweep may have missed it.",
        ],
    change.after ? createVerdictSummary(change.after) : createClearanceSummary(change),
  ]);
  return createCard("Changed pairs", createTable(["Change", "Pair", "Before", "After"], rows));
}

export async function renderChangesPage({ since, sweep, kind }, signal) {
  watchSweepBoundaries(reloadPage, signal);
  const sweeps = await loadSweeps();
  const laterId = Number(sweep ?? sweeps[0]?.id);
  const earlierSweeps = sweeps.filter((entry) => entry.id < laterId && hasArchivedMap(entry));
  if (earlierSweeps.length === 0) {
    return [
      createPageHeading("Changes", null, createMapSelector(sweeps, sweep)),
      createEmptyMessage("There is no earlier sweep to compare this map with."),
    ];
  }
  const { since: sinceId, kind_counts: kindCounts } = await getJson("changes", { since, sweep, limit: 1 });
  const emptyText = hasArchivedMap(sweeps.find(({ id }) => id === laterId))
    ? "No change was found among the measured pairs of this selection."
    : `No change so far: sweep ${laterId} has not finished.`;
  const [notices, list] = await Promise.all([
    loadMapNotices({ sweep }, signal),
    loadPaginatedList("changes", { since: sinceId, sweep, kind }, (changes) =>
      changes.length > 0 ? createChangeTable(changes) : createEmptyMessage(emptyText),
    ),
  ]);
  return [
    createPageHeading(
      `Changes since sweep ${sinceId}`,
      "A coupling is resolved only when an effect of its earlier size is ruled out.",
      createSelectField("Since", "since-selector", earlierSweeps.map(formatSweepOption), sinceId, (value) =>
        updateParameters({ since: value }),
      ),
      createMapSelector(sweeps, sweep),
      createSelectField("Kind", "kind-selector", KIND_OPTIONS, kind, (value) =>
        updateParameters({ kind: value }),
      ),
    ),
    notices,
    kindCounts.unconfirmed > 0 &&
      kind !== "unconfirmed" &&
      createNotice(
        "warning",
        "Neither found again nor ruled out: ",
        createLink(
          "changes",
          { since, kind: "unconfirmed" },
          formatPlural(kindCounts.unconfirmed, "earlier coupling"),
        ),
        ".",
      ),
    list,
  ];
}
