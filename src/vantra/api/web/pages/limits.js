// The recommended limits: which loop to change, and to what.

import { getJson } from "../api.js";
import { loadChangeNotice } from "../components/coverage.js";
import { createDiagnosisButton } from "../components/diagnosis.js";
import { createCard, createEmptyMessage, createPageHeading, joinNodes } from "../components/elements.js";
import { handleFilterError } from "../components/errors.js";
import { createLoopFilter, createStateBadges, createUnmeasuredNotice } from "../components/harms.js";
import { createIncompleteNotices, describeLimit, describeSustainedPushes } from "../components/limits.js";
import { createPaginatedList } from "../components/pagination.js";
import { createElement, setChildren } from "../dom.js";
import { watchSweepBoundaries } from "../live_status.js";
import { reloadPage } from "../routes.js";

/** Only the sender's diagnosis has the checks, so they are loaded for the displayed limits. */
function createSustainedText(limit) {
  const element = createElement("span");
  getJson("diagnosis", { sender: limit.loop }).then(
    ({ diagnosis }) =>
      diagnosis?.sweep_id === limit.sweep_id && setChildren(element, describeSustainedPushes(limit, diagnosis.channels)),
    (error) => setChildren(element, `Its sustained pushes are unknown: ${error.message}.`),
  );
  return element;
}

function createLimitItem(limit) {
  const details = [
    `Configured: ${limit.configured_low} to ${limit.configured_high}.`,
    limit.owner && `Owned by ${limit.owner}.`,
    `Measured in sweep ${limit.sweep_id}.`,
    createSustainedText(limit),
  ];
  return createElement(
    "li",
    {},
    createElement("p.recommendation", {}, joinNodes([describeLimit(limit), ...createStateBadges(limit)], " ")),
    createElement("p.muted.small", {}, joinNodes(details, " ")),
    createIncompleteNotices(limit.loop, limit.incomplete_receivers),
  );
}

async function loadLimits(loop) {
  const [limits, harms] = await Promise.all([getJson("limits", { loop }), getJson("harms", { loop, limit: 1 })]);
  const { no_trials: _, ...undiagnosedCounts } = harms.unmeasured_counts;
  const renderItems = (items) => createCard("Limits", createElement("ul.limits", {}, items.map(createLimitItem)));
  return [
    createUnmeasuredNotice("No limit is known", undiagnosedCounts, loop),
    limits.length > 0
      ? createPaginatedList(limits, renderItems)
      : createEmptyMessage("No diagnosis recommends a narrower range for this selection."),
  ];
}

export async function renderLimitsPage(parameters, signal) {
  watchSweepBoundaries(reloadPage, signal);
  return [
    createPageHeading(
      "Recommended limits",
      "The widest ranges that keep each receiver within its tolerance. Vantra never applies them.",
      createLoopFilter(parameters),
      createDiagnosisButton("Diagnose harmful couplings", { is_incremental: true }),
    ),
    await loadChangeNotice(["limits", "harms"], { loop: parameters.loop }, signal),
    await loadLimits(parameters.loop).catch(handleFilterError),
  ];
}
