// What investigations have found, which holds under conditions that a sweep does not test.

import { getJson } from "../api.js";
import { createElement } from "../dom.js";
import { formatChange, formatNumber, formatQuantity, formatTime } from "../format.js";
import { createLoopLink, createNotice, joinNodes } from "./elements.js";

const MAX_NOTICE_COUNT = 10;

export const formatMeasuredValues = (values) =>
  Object.entries(values)
    .map(([name, value]) => `${name} = ${formatNumber(value)}`)
    .join(", ");

export function formatEffect({ channel, moment, effect, effect_error: error, unit }) {
  const size = error ? `${formatChange(effect)} ± ${formatQuantity(error, unit)}` : formatChange(effect, unit);
  return `${moment === "variance" ? `standard deviation of ${channel}` : channel} ${size}`;
}

const createLoopAt = (id, values = {}) => [
  createLoopLink(id),
  Object.keys(values).length > 0 && ` at ${formatMeasuredValues(values)}`,
];

export function createFindingNotice(finding) {
  const senders = finding.senders.map((id) => createLoopAt(id, finding.sender_values[id]));
  return createNotice(
    "danger",
    joinNodes(senders, " together with "),
    " harms ",
    createLoopAt(finding.receiver, finding.receiver_values),
    `: ${formatEffect(finding)}. `,
    finding.method === "push"
      ? "Confirmed by randomized pushes"
      : "This is no verdict: it was found by returning the sender to neutral at random times",
    ` (investigation ${finding.investigation_id}, ${formatTime(finding.found_at)}).`,
    finding.unheld_loops.length > 0 && [
      " It acts directly or through ",
      joinNodes(finding.unheld_loops.map(createLoopLink)),
      ".",
    ],
    finding.is_undeclared && " The fleet declares no resource for this path.",
  );
}

export const createUnexplainedNotice = (receiver, { channel, unexplained, unit, spike_count: spikeCount }) =>
  createNotice(
    "warning",
    unexplained
      ? `Together, the neighbors add ${formatQuantity(unexplained, unit)} (root mean square) to ${channel} of `
      : `While its neighbors optimized, there were ${spikeCount} spikes on ${channel} of `,
    createLoopLink(receiver),
    ", which no pair explains.",
  );

const createSuspectNotice = (receiver, suspect) =>
  createNotice(
    "warning",
    createLoopLink(suspect.sender),
    " may harm ",
    createLoopLink(receiver),
    `: ${formatEffect(suspect)} in the screens after the sweep. No randomized test has confirmed that.`,
  );

function createExcessNoiseNotice(receiver, { channel, unit, noise, usual_noise: usualNoise, basis }) {
  const [size, usualSize] = [noise, usualNoise].map((value) => formatQuantity(value, unit));
  const source = basis === "earlier_sweeps" ? "in earlier sweeps" : "on similar channels";
  return createNotice(
    "warning",
    `The noise on ${channel} of `,
    createLoopLink(receiver),
    basis === "operating_point"
      ? ` is ${size} at its operating point, against ${usualSize} in the sweep. No coupling explains that.`
      : ` was ${size} in the sweep, against ${usualSize} ${source}. Its uncoupled verdicts rule out only effects ` +
          "far above the usual noise. A loop on an undeclared resource may cause that.",
  );
}

/** `selection` has `loop`, `receiver` and `resource`, all optional. */
export async function loadFindingNotices(selection) {
  let notices;
  try {
    const findNewestTime = ({ findings }) => Math.max(0, ...findings.map((finding) => finding.found_at));
    const entries = (await getJson("findings", selection)).sort((a, b) => findNewestTime(b) - findNewestTime(a));
    notices = entries.flatMap((entry) => [
      ...entry.findings.map(createFindingNotice),
      ...entry.unexplained_channels.map((channel) => createUnexplainedNotice(entry.receiver, channel)),
      ...entry.excess_noise.map((excess) => createExcessNoiseNotice(entry.receiver, excess)),
      ...entry.suspects.map((suspect) => createSuspectNotice(entry.receiver, suspect)),
    ]);
  } catch (error) {
    // The page itself reports an invalid selection.
    notices = error.isInvalidInput ? [] : [createNotice("warning", `The findings are unknown: ${error.message}.`)];
  }
  const moreCount = notices.length - MAX_NOTICE_COUNT;
  return (
    notices.length > 0 &&
    createElement(
      "section.stack",
      { "aria-label": "Findings" },
      notices.slice(0, MAX_NOTICE_COUNT),
      moreCount > 0 && createNotice("neutral", `Filter by loop to see ${moreCount} more findings.`),
    )
  );
}
