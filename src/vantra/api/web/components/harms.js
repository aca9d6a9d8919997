// The harm in ordinary operation, and the harmful couplings for which it is unknown.

import { createAge, describePath } from "../descriptions.js";
import { createElement } from "../dom.js";
import { formatCount, formatPlural, formatQuantity } from "../format.js";
import { updateParameters } from "../routes.js";
import {
  createBadge,
  createFilterField,
  createForm,
  createLink,
  createNotice,
  createPairLink,
  createTable,
  joinNodes,
} from "./elements.js";

export const UNMEASURED_REASONS = {
  not_diagnosed: "not diagnosed",
  diagnosis_running: "being diagnosed",
  incomplete: "diagnosed incompletely",
  no_trials: "waiting for the sender's trials",
};

export const formatShare = (share) => `${Math.round(100 * share)}%`;

export const describeChannel = ({ channel, moment }) =>
  moment === "variance" ? `${channel} (standard deviation)` : channel;

/** `row` is a channel or a harm. A level's changes are those within its horizon. */
export const formatHarm = (value, row) =>
  formatQuantity(value, row.unit) + (row.horizon_seconds ? ` in ${+(row.horizon_seconds / 3600).toPrecision(3)} h` : "");

/** `row` is a harm or a limit. */
export const createStateBadges = (row) => [
  row.is_outdated && createBadge("Out of date", "warning"),
  !row.is_complete && createBadge("Incomplete", "warning"),
];

export const createLoopFilter = (parameters) =>
  createForm(
    "controls",
    updateParameters,
    createFilterField("Loop", "loop", parameters),
    createElement("button", { id: "apply-filters" }, "Filter"),
  );

/** `counts` is by reason, and `subject` is what the page lacks for those couplings. */
export function createUnmeasuredNotice(subject, counts, loop) {
  const entries = Object.entries(counts);
  const total = entries.reduce((sum, [, count]) => sum + count, 0);
  const details = entries.map(([reason, count]) => `${formatCount(count)} ${UNMEASURED_REASONS[reason]}`);
  return (
    total > 0 &&
    createNotice(
      "warning",
      `${subject} for ${formatPlural(total, "harmful coupling")}: ${details.join(", ")}. `,
      createLink("harms", { loop, show: "unmeasured" }, "List them"),
    )
  );
}

/** `count` is that of the couplings whose diagnosis is incomplete, as on the Operations page. */
export const createIncompleteCountNotice = (count, consequence) =>
  count > 0 && createNotice("warning", `The diagnosis of ${formatPlural(count, "coupling")} is incomplete, so ${consequence}.`);

function describeTotal(harm) {
  if (!harm.total) {
    return "";
  }
  const { mean_harm: sum, tolerance, sender_count: count, is_complete: isComplete } = harm.total;
  const limit = tolerance === null ? "" : ` of the tolerated ${formatHarm(tolerance, harm)}`;
  return ` (all ${formatCount(count)} senders: ${isComplete ? "" : "at least "}${formatHarm(sum, harm)}${limit})`;
}

function createHarmRow(harm) {
  const isPartial = Math.round(100 * harm.unmeasured_share) > 0;
  const badges = [
    isPartial && createBadge(`${formatShare(harm.unmeasured_share)} unmeasured`, "warning"),
    harm.drifted_since !== null && createBadge("Drifted", "danger"),
    ...createStateBadges(harm),
  ];
  const lowerShare = isPartial ? `${formatShare(harm.harmful_share - harm.unmeasured_share)} to ` : "";
  return [
    [createPairLink(harm), describePath(harm)],
    describeChannel(harm),
    (isPartial ? "at least " : "") + formatHarm(harm.mean_harm, harm) + describeTotal(harm),
    formatHarm(harm.tolerance, harm),
    joinNodes([lowerShare + formatShare(harm.harmful_share), ...badges], " "),
    createAge(harm.updated_at),
  ];
}

export const createHarmTable = (harms) =>
  createTable(["Pair", "Channel", "Mean harm", "Tolerance", "Trials above it", "Updated"], harms.map(createHarmRow));
