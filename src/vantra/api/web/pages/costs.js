// What the last week's holds have cost, by owner and by loop.

import { createCostLegend, createCostTable } from "../components/costs.js";
import {
  createCard,
  createEmptyMessage,
  createFilterField,
  createForm,
  createLink,
  createLoopLink,
  createPageHeading,
} from "../components/elements.js";
import { handleFilterError } from "../components/errors.js";
import { loadPaginatedList } from "../components/pagination.js";
import { createElement } from "../dom.js";
import { updateParameters } from "../routes.js";

const createOwnerLink = ({ owner }) => (owner ? createLink("costs", { owner }, owner) : "no owner");

function loadCostList(path, parameters, header, createName, parameterName) {
  const renderItems = (entries) =>
    createCard(
      `By ${header.toLowerCase()}`,
      entries.length > 0 ? createCostTable(header, entries, createName) : createEmptyMessage("There is no loop."),
    );
  return loadPaginatedList(path, parameters, renderItems, parameterName).catch(handleFilterError);
}

export async function renderCostsPage(parameters) {
  const { loop, owner } = parameters;
  return [
    createPageHeading(
      "Cost of probing",
      "The holds of the last 7 days, in each loop's own objective. Loops are ranked by total cost relative to the ordinary mean.",
      createForm(
        "controls",
        updateParameters,
        createFilterField("Loop", "loop", parameters),
        createFilterField("Owner", "owner", parameters),
        createElement("button", {}, "Filter"),
      ),
    ),
    createCostLegend(),
    await Promise.all([
      !loop && !owner && loadCostList("costs/owners", {}, "Owner", createOwnerLink, "owner_page"),
      loadCostList("costs", { loop, owner }, "Loop", (entry) => createLoopLink(entry.loop), "page"),
    ]),
  ];
}
