// A recommended limit in words, and why it may not protect every receiver.

import { createElement } from "../dom.js";
import { formatCount, formatPushLength, formatValues } from "../format.js";
import { session } from "../session.js";
import { createLink, createLoopLink, createNotice, createPairLink, joinNodes } from "./elements.js";

const MAX_LISTED_RECEIVERS = 5;
// The other reasons read as for undecided pairs.
const INCOMPLETE_CAUSES = {
  sweep_cancelled: "The diagnosis was cancelled. Diagnose it again.",
  outdated_agent: "The sender's agent is too old to push at chosen levels.",
  not_sustained: "An earlier release measured it, without a sustained push. Diagnose it again.",
  shortened: "The sustained push was too short to rule out a slow response. Diagnose it again.",
  undecided: "The pair has no current verdict, so the diagnosis did not measure it. Retest it.",
};

/** Name the last sustained push on each side of `limit`, or say that there was none. */
export function describeSustainedPushes({ parameter, neutral, low, high }, channels) {
  const checks = channels.flatMap((channel) => channel.sustained_checks);
  const describeEnd = (end) => {
    const check = checks.findLast(({ values }) => (values[parameter] - neutral) * (end - neutral) > 0);
    return check
      ? `A push to ${formatValues(check.values)} was sustained for ${formatPushLength(check.seconds)}.`
      : `No push of ${parameter} toward ${end} was sustained.`;
  };
  return [low, high].filter((end) => end !== neutral).map(describeEnd).join(" ");
}

/** Return each distinct [receiver, channel] that sets an end. */
export const listLimitCauses = ({ low_cause: low, high_cause: high }) =>
  (JSON.stringify(low) === JSON.stringify(high) ? [low] : [low, high]).filter(Boolean);

/** Return the sentence that says what to change, or null if the range is not narrowed. */
export function describeLimit(limit) {
  const ends = ["low", "high"].filter((end) => limit[end] !== limit[`configured_${end}`]);
  if (ends.length === 0) return null;
  const range =
    ends.length === 2
      ? `between ${Math.min(limit.low, limit.high)} and ${Math.max(limit.low, limit.high)}`
      : `at or ${limit[ends[0]] < limit[`configured_${ends[0]}`] ? "below" : "above"} ${limit[ends[0]]}`;
  const links = listLimitCauses(limit).map(([receiver, channel]) =>
    createPairLink({ sender: limit.loop, receiver }, `${channel} of ${receiver}`),
  );
  return [
    "In ",
    createLoopLink(limit.loop),
    ", keep ",
    createElement("strong", {}, `${limit.parameter} ${range}`),
    links.length > 0 ? [", to protect ", joinNodes(links, " and "), "."] : ", because no push went further.",
  ];
}

/** `reasons` is by receiver. */
export function createIncompleteNotices(sender, reasons) {
  const groups = new Map();
  for (const [receiver, reason] of Object.entries(reasons)) {
    groups.set(reason, [...(groups.get(reason) ?? []), receiver]);
  }
  return [...groups].map(([reason, receivers]) => {
    const links = receivers
      .slice(0, MAX_LISTED_RECEIVERS)
      .map((receiver) => createLink("pair", { sender, receiver }, receiver));
    return createNotice(
      "warning",
      "Incomplete for ",
      joinNodes(links),
      receivers.length > links.length && ` and ${formatCount(receivers.length - links.length)} more`,
      `. ${INCOMPLETE_CAUSES[reason] ?? session.reasons[reason].cause}`,
    );
  });
}
