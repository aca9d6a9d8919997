// The start page: ranked couplings, filters and the graph of the selection.

import { createCouplingSelection } from "../components/coupling_list.js";
import { loadMapNotices } from "../components/coverage.js";
import {
  createEmptyMessage,
  createFilterField,
  createForm,
  createLink,
  createPageHeading,
  createSelectField,
} from "../components/elements.js";
import { handleFilterError } from "../components/errors.js";
import { loadPaginatedList } from "../components/pagination.js";
import { createMapSelector, loadSweeps } from "../components/sweep_selector.js";
import { selectResourceEffects } from "../descriptions.js";
import { createElement } from "../dom.js";
import { updateParameters } from "../routes.js";

function createFilters(parameters, sweeps) {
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
    createFilterField("Loop", "loop", parameters),
    createFilterField("Resource", "resource", parameters),
    createFilterField("Owner", "owner", parameters),
    createElement("button", { id: "apply-filters" }, "Filter"),
  );
}

export async function renderCouplingsPage(parameters, signal) {
  const { sweep, loop, resource, owner } = parameters;
  const harmful = parameters.show === "all" ? null : true;
  const selectEffects = (verdict) => (resource ? selectResourceEffects(verdict, resource) : verdict);
  const renderItems = (verdicts, offset) =>
    verdicts.length > 0
      ? createCouplingSelection(verdicts.map(selectEffects), offset)
      : createEmptyMessage("No known coupling matches this selection.");
  const [sweeps, notices, list] = await Promise.all([
    loadSweeps(),
    loadMapNotices({ sweep, loop, resource }, signal),
    loadPaginatedList("couplings", { sweep, loop, resource, owner, harmful }, renderItems).catch(
      handleFilterError,
    ),
  ]);
  return [
    createPageHeading(
      harmful ? "Harmful couplings" : "All couplings",
      [
        "Ranked by the largest relative change. ",
        !sweep && createLink("harms", { loop }, "Rank by harm in operation"),
      ],
      createFilters(parameters, sweeps),
    ),
    notices,
    list,
  ];
}
