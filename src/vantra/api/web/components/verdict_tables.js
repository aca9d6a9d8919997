// A verdict's effects, and what it rules out.

import {
  describeHours,
  describeLagRange,
  describePush,
  describeReleaseRange,
  formatEstimate,
  formatSize,
} from "../descriptions.js";
import { createElement } from "../dom.js";
import { capitalizeText, formatDuration, formatPushLength } from "../format.js";
import { createEffectBadge } from "./coupling_list.js";
import {
  createCard,
  createDefinitionList,
  createResourceLinks,
  createLoopLink,
  createTable,
  joinNodes,
} from "./elements.js";

const formatRecordedDuration = (seconds, format = formatDuration) =>
  seconds === null ? "not recorded" : format(seconds);

export function createEffectsCard(verdict) {
  const rows = verdict.effects.map((effect) => [
    effect.channel,
    formatEstimate(effect),
    createEffectBadge(effect),
    capitalizeText(describePush(effect.push_values, verdict.neutral_values)),
    createResourceLinks(effect.resources),
    formatRecordedDuration(effect.lag_seconds),
    formatRecordedDuration(effect.longest_push_seconds, formatPushLength),
  ]);
  return createCard(
    "Effects",
    createTable(
      ["Channel", "Steady-state change ± standard error", "Impact", "Push", "Through", "Lag", "Longest push"],
      rows,
    ),
    createElement("p.muted.small", {}, "A size omits any part of the response that needs a longer push."),
  );
}

export function createBoundsTable(bounds) {
  const rows = bounds.map((bound) => [
    bound.channel,
    bound.ruled_out_effect === null
      ? "none"
      : `${formatSize(bound.ruled_out_effect, bound)} or more`,
    describeLagRange(bound),
    describeReleaseRange(bound),
    createResourceLinks(bound.resources),
  ]);
  return createTable(["Channel", "Effect ruled out", "Lags tested", "Releases tested", "Through"], rows);
}

export function createScopeCard(verdict) {
  const pushes = verdict.covered_pushes.map((values) =>
    createElement("li.neutral", {}, capitalizeText(describePush(values, verdict.neutral_values))),
  );
  const isComplete = verdict.probe_count !== null;
  return createCard(
    "What this verdict covers",
    createDefinitionList("details", [
      [
        "Pushes",
        pushes.length > 0 ? createElement("ul.effects", {}, pushes) : "Those of an earlier configuration",
      ],
      verdict.longest_push_seconds !== null && [
        "Longest push",
        `${formatPushLength(verdict.longest_push_seconds)}. A response that needs a longer one is not covered.`,
      ],
      verdict.covered_hours.length > 0 && [
        "Hours of the day",
        `${describeHours(verdict.covered_hours)}. Other hours may differ.`,
      ],
      isComplete && [
        "Loops that could not be held",
        verdict.unheld_loops.length > 0 ? joinNodes(verdict.unheld_loops.map(createLoopLink)) : "None",
      ],
    ]),
    verdict.bounds.length > 0 && createBoundsTable(verdict.bounds),
    !isComplete &&
      createElement(
        "p.muted",
        {},
        "This verdict is from an earlier release, which recorded one channel and did not test the spread of readings.",
      ),
  );
}
