// The recommended limits: which loop to change, and to what.

import { getJson } from "../api.js";
import { loadChangeNotice, loadCoverageNotice } from "../components/coverage.js";
import { createHarmDiagnosisButton } from "../components/diagnosis.js";
import { createCard, createEmptyMessage, createPageHeading, joinNodes } from "../components/elements.js";
import { handleFilterError } from "../components/errors.js";
import {
  createIncompleteCountNotice,
  createLoopFilter,
  createStateBadges,
  createUnmeasuredNotice,
} from "../components/harms.js";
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

/** A diagnosis keeps the range that was configured at its time. */
function createConfiguredText(limit) {
  const range = `${limit.configured_low} to ${limit.configured_high}`;
  if (!limit.is_outdated) return `Configured: ${range}.`;
  const element = createElement("span", {}, `Configured at the diagnosis: ${range}.`);
  getJson("loop", { id: limit.loop }).then(
    ({ loop }) => {
      const parameter = loop.parameters[limit.parameter];
      element.prepend(parameter ? `Configured: ${parameter.low} to ${parameter.high}. ` : "No longer configured. ");
    },
    (error) => element.prepend(`The present range is unknown: ${error.message}. `),
  );
  return element;
}

function createLimitItem(limit) {
  const details = [
    createConfiguredText(limit),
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
  const { no_trials: _, incomplete: _incomplete, ...undiagnosedCounts } = harms.unmeasured_counts;
  const renderItems = (items) => createCard("Limits", createElement("ul.limits", {}, items.map(createLimitItem)));
  return [
    createUnmeasuredNotice("No limit is known", undiagnosedCounts, loop),
    createIncompleteCountNotice(harms.incomplete_count, "the limits may be too wide"),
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
      createHarmDiagnosisButton(parameters.loop),
    ),
    await loadCoverageNotice({ loop: parameters.loop }, await loadChangeNotice(["limits", "harms"], { loop: parameters.loop }, signal)),
    await loadLimits(parameters.loop).catch(handleFilterError),
  ];
}
