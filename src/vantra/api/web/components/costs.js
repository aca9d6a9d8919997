// What holds have cost in the loops' own objectives, beside the harm that limits would remove.

import { getJson } from "../api.js";
import { createElement } from "../dom.js";
import { formatChange, formatCount, formatNumber, formatQuantity } from "../format.js";
import { createCard, createErrorMessage, createLink, createTable } from "./elements.js";

const HEADERS = ["Held hours", "Channel", "Ordinary mean", "Cost while held", "Total cost", "Removable by limits"];

export const createCostLegend = () =>
  createElement(
    "p.muted.small",
    {},
    "A cost is the mean while held against that of the ordinary trials before, and positive if it is against the goal. " +
      "± is its 95% confidence interval. Totals are in the channel's unit times hours: the cost over the held hours, " +
      "and over 7 days the harm that the senders' recommended limits would remove.",
  );

/** A cost that its interval cannot tell from 0 is muted. */
function createCostValue(value, error, unit) {
  if (value === null) return createElement("span.muted", {}, "not measured");
  const errorText = error === null ? "?" : formatNumber(Number(error.toPrecision(2)));
  const isSignificant = error !== null && Math.abs(value) > error;
  return createElement(isSignificant ? "strong" : "span.muted", {}, `${formatChange(value)} ± ${errorText} ${unit}`.trim());
}

function createRemovableHarm(harm, unit, { loop, unmeasured_harm_count: unmeasuredCount }) {
  if (unmeasuredCount === 0) return harm === null ? createElement("span.muted", {}, "no known harm") : formatQuantity(harm, unit);
  return createLink("harms", { loop }, harm === null ? "not measured" : `at least ${formatQuantity(harm, unit)}`);
}

function listCostRows(entry) {
  const hours = formatCount(entry.held_hours);
  if (entry.channels.length === 0) {
    return [[hours, createElement("span.muted", {}, "no gauge with a goal"), null, null, null, null]];
  }
  return entry.channels.map(({ channel, unit, ...cost }) => {
    const totalUnit = `${unit || "units"}·h`;
    return [
      hours,
      channel,
      cost.ordinary_mean !== null && formatQuantity(cost.ordinary_mean, unit),
      createCostValue(cost.mean_cost, cost.mean_cost_error, unit),
      cost.total_cost !== null && createCostValue(cost.total_cost, cost.total_cost_error, totalUnit),
      createRemovableHarm(cost.total_removable_harm, totalUnit, entry),
    ];
  });
}

/** `entries` are loops or owners, which `createName` turns into the first column. */
export const createCostTable = (header, entries, createName) =>
  createTable(
    [header, ...HEADERS],
    entries.flatMap((entry) => listCostRows(entry).map((cells) => [createName(entry), ...cells])),
  );

/** Return nothing for another owner's loop, or for one that has not held. */
export async function loadLoopCostCard(loopId) {
  const title = "Cost of holds in the last 7 days";
  try {
    const [entry] = (await getJson("costs", { loop: loopId })).items;
    return entry.held_hours > 0 && createCard(title, createTable(HEADERS, listCostRows(entry)), createCostLegend());
  } catch (error) {
    return error.status !== 403 && !error.isOutage && createCard(title, createErrorMessage(error));
  }
}
