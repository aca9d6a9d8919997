// Verdicts and pair statuses in plain terms.

import {
  formatDuration,
  formatEnumValue,
  formatPercentChange,
  formatQuantity,
  formatTime,
} from "./format.js";
import { liveStatus } from "./live_status.js";

// Sweeps are weekly, so a verdict of this age has missed one.
const OLD_VERDICT_SECONDS = 8 * 86400;
const LIST_FORMAT = new Intl.ListFormat("en-US");

const UNDECIDED_REASONS = {
  loop_offline: "A required loop was offline.",
  loop_excluded: "The sweep policy excludes a required loop.",
  owner_veto: "A loop's owner refused the experiments.",
  guardrail: "Pushes violated a guardrail, also at reduced amplitude.",
  quarantined: "A shared resource was quarantined.",
  hold_budget: "A loop exhausted its hold budget.",
  repeated_voids: "The experiments were voided repeatedly.",
  too_slow_for_cap: "The channel responds too slowly for the loop's hold cap.",
  held_fraction: "max_held_fraction does not allow the required loops to hold together.",
  push_limit: "The sender reached its limit on pushes.",
  unknown_lag: "No fast effect was found, but drift or the hold cap hides a slow one. Declare the channel's max_lag_seconds.",
  coarse_sensor: "The receiver's sensor is too coarse to show the smallest effect at its current level.",
  stuck_sensor: "The receiver's sensor appears to be stuck.",
  missing_readings: "Too many of the receiver's readings were missing.",
  inconclusive: "The evidence remained inconclusive within the effort limit.",
  sweep_cancelled: "The sweep was cancelled.",
  emergency_stop: "An emergency stop was in force.",
  plan_limit: "A loop reached a bound of the sweep plan.",
  blackout: "The blackout windows left no time for the experiments.",
};

export const describeReason = (reason) => UNDECIDED_REASONS[reason] ?? `${formatEnumValue(reason)}.`;

/** Return the label and the style class of a coupling's relation to the channel's goal. */
export function classifyCoupling({ harmful, goal }) {
  if (harmful === null) return { label: "No goal declared", severity: "warning" };
  if (harmful) return { label: `Against goal: ${goal}`, severity: "danger" };
  return { label: `Toward goal: ${goal}`, severity: "info" };
}

export function describePush({ push_values: pushValues, neutral_values: neutralValues }) {
  const roundValue = (value) => Number(value.toPrecision(6));
  const changes = Object.entries(pushValues)
    .filter(([name, value]) => value !== neutralValues[name])
    .map(([name, value]) => {
      const verb = value > neutralValues[name] ? "raises" : "lowers";
      return `${verb} ${name} from ${roundValue(neutralValues[name])} to ${roundValue(value)}`;
    });
  return LIST_FORMAT.format(changes) || "pushes (with an earlier configuration)";
}

export function describeCoupling(verdict) {
  const direction = verdict.effect > 0 ? "rises" : "falls";
  const percent = verdict.percent === null ? "" : ` (${formatPercentChange(verdict.percent)})`;
  const change = `${direction} by ${formatQuantity(Math.abs(verdict.effect), verdict.unit)}${percent}`;
  return `When ${verdict.sender} ${describePush(verdict)}, ${verdict.channel} of ${verdict.receiver} ${change}.`;
}

export const describeRuledOutLag = ({ ruled_out_lag_seconds: seconds }) =>
  seconds === null ? "not recorded" : `up to ${Math.round(seconds)} s`;

export function describePair({ sender, receiver, status, reason, verdict }) {
  const bound = verdict
    ? ` An effect of ${formatQuantity(verdict.ruled_out_effect, verdict.unit)} or more on ${verdict.channel} is ruled out.` +
      ` Lags tested: ${describeRuledOutLag(verdict)}.`
    : "";
  switch (status) {
    case "coupled":
      return describeCoupling(verdict);
    case "uncoupled":
      return `Pushes of ${sender} had no detectable effect on ${receiver}.${bound}`;
    case "uncoupled_at_reduced_amplitude":
      return `Reduced pushes of ${sender} had no detectable effect on ${receiver}.${bound} A full push is not cleared.`;
    case "undecided":
      return `The sweep reached no verdict. ${describeReason(reason)}`;
    case "open":
      return "There is no verdict yet: the current sweep is measuring this pair.";
    case "no_shared_resource":
      return `No declared resource of ${sender} reaches a channel of ${receiver}, so sweeps do not test this pair.`;
    case "monitor_only_sender":
      return `${sender} has no parameters, so it never pushes.`;
    default:
      return "No sweep has measured this pair.";
  }
}

/** Ages use service time: the browser's clock differs from it, especially in an accelerated demo. */
export function describeAge(serviceTime) {
  const now = liveStatus.status?.time;
  return now === undefined ? formatTime(serviceTime) : `${formatDuration(now - serviceTime)} ago`;
}

export function listCaveats(verdict) {
  return [
    verdict.amplitude < 1 && `At ${Math.round(verdict.amplitude * 100)}% amplitude`,
    verdict.is_outdated && "Configuration changed since",
    liveStatus.status?.time - verdict.decided_at > OLD_VERDICT_SECONDS && "Old verdict",
  ].filter(Boolean);
}

export const describeStopScope = ({ resources }) =>
  resources.length > 0 ? resources.join(", ") : "the whole fleet";
