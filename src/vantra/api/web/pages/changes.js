// Couplings that are new, resolved or changed since an earlier sweep.

import { createVerdictBadges } from "../components/coupling_list.js";
import {
  createBadge,
  createCard,
  createEmptyMessage,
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
import { describeCoupling } from "../descriptions.js";
import { createElement } from "../dom.js";
import { formatEnumValue } from "../format.js";
import { updateParameters } from "../routes.js";

const KIND_SEVERITIES = { new: "danger", resolved: "success", changed: "warning" };

const createVerdictSummary = (verdict) => [
  createElement("p", {}, describeCoupling(verdict)),
  createVerdictBadges(verdict),
];

function createChangeTable(changes) {
  if (changes.length === 0) return createEmptyMessage("No coupling changed in this selection.");
  const rows = changes.map((change) => [
    createBadge(formatEnumValue(change.kind), KIND_SEVERITIES[change.kind]),
    createPairLink(change),
    change.before ? createVerdictSummary(change.before) : formatEnumValue(change.before_status),
    change.after ? createVerdictSummary(change.after) : "Uncoupled",
  ]);
  return createCard("Changed pairs", createTable(["Change", "Pair", "Before", "After"], rows));
}

export async function renderChangesPage({ since, sweep, kind }) {
  const sweeps = await loadSweeps();
  const laterId = Number(sweep ?? sweeps[0]?.id);
  const earlierSweeps = sweeps.filter((entry) => entry.id < laterId && hasArchivedMap(entry));
  if (earlierSweeps.length === 0) {
    return [
      createPageHeading("Changes", null, createMapSelector(sweeps, sweep)),
      createEmptyMessage("There is no earlier sweep to compare this map with."),
    ];
  }
  // The default skips retests, so that it shows what changed since the previous weekly map.
  const previousFullSweep = sweeps.filter(
    (entry) => entry.id <= laterId && entry.kind === "full" && entry.state !== "cancelled",
  )[1];
  const sinceId = since ?? (previousFullSweep ?? earlierSweeps.at(-1)).id;
  const kindOptions = [
    ["", "All"],
    ...Object.keys(KIND_SEVERITIES).map((value) => [value, formatEnumValue(value)]),
  ];
  return [
    createPageHeading(
      `Changes since sweep ${sinceId}`,
      "A pair whose result changed is retested before it is listed as new or resolved.",
      createSelectField("Since", "since-selector", earlierSweeps.map(formatSweepOption), sinceId, (value) =>
        updateParameters({ since: value }),
      ),
      createMapSelector(sweeps, sweep),
      createSelectField("Kind", "kind-selector", kindOptions, kind, (value) =>
        updateParameters({ kind: value }),
      ),
    ),
    await loadPaginatedList("changes", { since: sinceId, sweep, kind }, createChangeTable),
  ];
}
