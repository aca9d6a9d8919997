// The start page: ranked couplings, filters and the graph of the selection.

import { createCouplingSelection } from "../components/coupling_list.js";
import {
  createButton,
  createEmptyMessage,
  createErrorMessage,
  createForm,
  createInputField,
  createLink,
  createNotice,
  createPageHeading,
  createSelectField,
} from "../components/elements.js";
import { loadPaginatedList } from "../components/pagination.js";
import { createMapSelector, loadSweeps } from "../components/sweep_selector.js";
import { createElement, patchChildren } from "../dom.js";
import { formatPlural } from "../format.js";
import { liveStatus, watchLiveStatus } from "../live_status.js";
import { reloadPage, updateParameters } from "../routes.js";

/** State what the list omits, so that a short list is not mistaken for a fleet without couplings. */
function createCoverageNotice(sweep) {
  if (!sweep)
    return createNotice(
      "info",
      "No sweep has run yet. An operator can start one under ",
      createLink("operations", {}, "Operations"),
      ".",
    );
  const { open_count: openCount, undecided_count: undecidedCount } = sweep.progress;
  return [
    sweep.state !== "completed" &&
      createNotice(
        "info",
        `Sweep ${sweep.id} is ${sweep.state}, with ${formatPlural(openCount, "pair")} not measured yet.`,
      ),
    undecidedCount > 0 &&
      createNotice(
        "warning",
        `Sweep ${sweep.id} reached no verdict for `,
        createLink("undecided", {}, formatPlural(undecidedCount, "pair")),
        ".",
      ),
  ];
}

/** The list is a snapshot and does not reorder while it is read; offer a reload instead. */
function createLiveNotices(initialSweep, signal) {
  const container = createElement("div.stack");
  const summarizeSweep = (sweep) => `${sweep?.progress.coupled_count ?? 0} ${sweep?.finished_at ?? null}`;
  watchLiveStatus(({ status }) => {
    if (!status) return;
    const hasChanged = summarizeSweep(status.sweep) !== summarizeSweep(initialSweep);
    patchChildren(
      container,
      hasChanged &&
        createNotice("info", "The map has newer verdicts. ", createButton("Refresh list", reloadPage)),
      createCoverageNotice(status.sweep),
    );
  }, signal);
  return container;
}

function createFilters(parameters, sweeps) {
  const createFilterField = (label, name) =>
    createInputField(label, {
      name,
      id: `${name}-filter`,
      value: parameters[name],
      placeholder: "any",
      size: 12,
    });
  return createForm(
    "controls",
    updateParameters,
    createMapSelector(sweeps, parameters.sweep),
    createSelectField(
      "Show",
      "effect-filter",
      [
        ["", "Harmful"],
        ["all", "All"],
      ],
      parameters.show,
      (show) => updateParameters({ show }),
    ),
    createFilterField("Loop", "loop"),
    createFilterField("Resource", "resource"),
    createFilterField("Owner", "owner"),
    createElement("button", { id: "apply-filters" }, "Filter"),
  );
}

export async function renderCouplingsPage(parameters, signal) {
  const { sweep, loop, resource, owner } = parameters;
  const harmful = parameters.show === "all" ? null : true;
  const initialSweep = liveStatus.status?.sweep;
  const renderItems = (verdicts, offset) =>
    verdicts.length > 0
      ? createCouplingSelection(verdicts, offset)
      : createEmptyMessage("The map has no coupling that matches this selection.");
  const [sweeps, list] = await Promise.all([
    loadSweeps(),
    loadPaginatedList("couplings", { sweep, loop, resource, owner, harmful }, renderItems).catch((error) => {
      // Keep the filters visible, so that a mistyped id can be corrected.
      if (error.status === 400 || error.status === 404) return createErrorMessage(error);
      throw error;
    }),
  ]);
  const archivedSweep = sweeps.find(({ id }) => String(id) === sweep);
  return [
    createPageHeading(
      harmful ? "Harmful couplings" : "All couplings",
      "Ranked by the change relative to the channel's level.",
      createFilters(parameters, sweeps),
    ),
    archivedSweep ? createCoverageNotice(archivedSweep) : createLiveNotices(initialSweep, signal),
    list,
  ];
}
