// Verdicts and pair statuses in plain terms.

import { createElement, patchChildren } from "./dom.js";
import { formatChange, formatDuration, formatPercentChange, formatQuantity, formatTime } from "./format.js";
import { liveStatus } from "./live_status.js";

// Sweeps are weekly, so a verdict of this age has missed one.
const OLD_VERDICT_SECONDS = 8 * 86400;
const LIST_FORMAT = new Intl.ListFormat("en-US");
const ALTERNATIVES_FORMAT = new Intl.ListFormat("en-US", { type: "disjunction" });

/** Return the label and the style class of an effect's relation to its channel's goal. */
export function classifyEffect({ harmful, goal, moment }) {
  if (moment === "variance")
    return harmful
      ? { label: "Raises the spread", severity: "danger" }
      : { label: "Lowers the spread", severity: "info" };
  if (harmful === null) return { label: "No goal: may be harmful", severity: "unrated" };
  if (harmful) return { label: `Against goal: ${goal}`, severity: "danger" };
  return { label: `Toward goal: ${goal}`, severity: "info" };
}

/** Return a coupling's effects: the harmful, those without a goal, then the helpful, each by relative size. */
export function sortEffects({ effects }) {
  const rankHarm = ({ harmful }) => [true, null, false].indexOf(harmful);
  const computeSize = ({ effect, baseline }) => Math.abs(effect / baseline);
  return effects.toSorted(
    (first, second) => rankHarm(first) - rankHarm(second) || computeSize(second) - computeSize(first),
  );
}

export const classifyCoupling = (verdict) => classifyEffect(sortEffects(verdict)[0]);

/** Format a `size` of an effect, an estimate or a bound. One with a horizon is a rate, and is shown per hour. */
export const formatSize = (size, { unit, horizon_seconds: seconds }, format = formatQuantity) =>
  seconds ? `${format((size * 3600) / seconds, unit)} per hour` : format(size, unit);

export const formatEffectSize = (effect) =>
  (effect.moment === "variance" ? "standard deviation " : "") + formatSize(effect.effect, effect, formatChange);

export const formatEstimate = (estimate) =>
  `${formatEffectSize(estimate)} ± ${formatSize(estimate.effect_error, estimate)}`;

/** Return the verdict with only its effects through `resource`, which the API accepts in any case. */
export function selectResourceEffects(verdict, resource) {
  const selectEffects = (normalize) =>
    verdict.effects.filter(({ resources }) => resources.map(normalize).includes(normalize(resource)));
  const exactEffects = selectEffects(String);
  const effects = exactEffects.length > 0 ? exactEffects : selectEffects((id) => id.toLowerCase());
  return { ...verdict, effects, otherEffectCount: verdict.effects.length - effects.length };
}

export function describeHours(ranges) {
  const formatHour = (hour) => `${String(hour).padStart(2, "0")}:00`;
  return `${ranges.map((range) => range.map(formatHour).join("–")).join(", ")} UTC`;
}

export function describePush(pushValues, neutralValues) {
  const roundValue = (value) => Number(value.toPrecision(6));
  const changes = Object.entries(pushValues)
    .filter(([name, value]) => value !== neutralValues[name])
    .map(([name, value]) => {
      const verb = value > neutralValues[name] ? "raises" : "lowers";
      return `${verb} ${name} from ${roundValue(neutralValues[name])} to ${roundValue(value)}`;
    });
  return LIST_FORMAT.format(changes) || "pushes (with an earlier configuration)";
}

export const describePath = ({ unheld_loops: loops }) =>
  loops.length > 0 ? `, directly or through ${ALTERNATIVES_FORMAT.format(loops)}` : "";

export function describeEffect(verdict, effect) {
  const subject = `${effect.moment === "variance" ? "the standard deviation of " : ""}${effect.channel} of ${verdict.receiver}`;
  const percent = effect.percent === null ? "" : ` (${formatPercentChange(effect.percent)})`;
  const change = `${effect.effect > 0 ? "rises" : "falls"} by ${formatSize(Math.abs(effect.effect), effect)}${percent}`;
  return `When ${verdict.sender} ${describePush(effect.push_values, verdict.neutral_values)}, ${subject} ${change}${describePath(verdict)}.`;
}

export const describeCoupling = (verdict) =>
  sortEffects(verdict)
    .map((effect) => describeEffect(verdict, effect))
    .join(" ");

export function describeLagRange({ lag_seconds: seconds }) {
  if (seconds === null) return "not recorded";
  return seconds < 1 ? "within one trial" : `up to ${Math.round(seconds)} s`;
}

/** The time that a response which the sender's own trials keep on may take to end. */
export function describeReleaseRange(bound) {
  const { release_seconds: seconds, release_effect: size } = bound;
  if (seconds === null || seconds === undefined) return "not recorded";
  const minimum = size ? `, from ${formatSize(size, bound)}` : "";
  return seconds > 0 ? `up to ${Math.round(seconds)} s${minimum}` : "none";
}

/** With `resource`, describe only the channels that it reaches. */
export function describeBounds(verdict, resource) {
  const sentences = (verdict?.bounds ?? [])
    .filter((bound) => bound.ruled_out_effect !== null && (!resource || bound.resources.includes(resource)))
    .map(
      (bound) =>
        `An effect of ${formatSize(bound.ruled_out_effect, bound)} or more on ${bound.channel} is ruled out.` +
        (bound.raw_effect ? ` Through its outliers or shifts, only from ${formatSize(bound.raw_effect, bound)}.` : "") +
        ` Lags tested: ${describeLagRange(bound)}. Releases tested: ${describeReleaseRange(bound)}.`,
    );
  return sentences.join(" ") || `No bound is recorded${resource ? ` for the channels on ${resource}` : ""}.`;
}

/** Describe a pair that is not coupled. */
export function describePair({ sender, receiver, status, verdict }, resource) {
  const bounds = describeBounds(verdict, resource);
  switch (status) {
    case "uncoupled":
      return `Pushes of ${sender} had no detectable effect on ${receiver}. ${bounds}`;
    case "uncoupled_at_reduced_amplitude":
      return `Reduced pushes of ${sender} had no detectable effect on ${receiver}. ${bounds} A full push is not cleared.`;
    case "undecided":
      return "The sweep reached no verdict, so the pair may or may not be coupled.";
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

/** Return an age that `updateAges` keeps current. */
export const createAge = (serviceTime) => createElement("span", { "data-time": serviceTime }, describeAge(serviceTime));

export function updateAges() {
  for (const element of document.querySelectorAll("[data-time]"))
    patchChildren(element, describeAge(Number(element.dataset.time)));
}

export function listCaveats(verdict) {
  return [
    verdict.amplitude < 1 && `At ${Math.round(verdict.amplitude * 100)}% amplitude`,
    verdict.is_provisional && "Further effects may be found",
    verdict.is_outdated && "Configuration changed since",
    liveStatus.status?.time - verdict.decided_at > OLD_VERDICT_SECONDS && "Old verdict",
  ].filter(Boolean);
}

export const describeSweepKind = ({ kind, diagnosis }) => (diagnosis ? "diagnosis" : kind);

/** Return a fraction. A diagnosis finishes its pairs only at its end, so it counts its expected held time. */
export function computeSweepProgress({ diagnosis, finished_at: finishedAt, progress }) {
  const { held_loop_hours: hours, remaining_held_loop_hours: remainingHours } = progress;
  if (diagnosis && finishedAt === null && remainingHours > 0) return hours / (hours + remainingHours);
  return (progress.coupled_count + progress.uncoupled_count) / progress.pair_count;
}

/** An incomplete diagnosis still has limits, if any of its experiments was completed. */
export function hasNoResult({ state, diagnosis, progress }) {
  const voidCount = Object.values(progress.voids).reduce((sum, count) => sum + count, 0);
  return (
    state === "completed" &&
    progress.pair_count > 0 &&
    progress.coupled_count + progress.uncoupled_count === 0 &&
    !(diagnosis && progress.experiment_count > voidCount)
  );
}

/** A running sweep is "stopped" only by an emergency stop of the whole fleet. */
export function describeSweepState(sweep) {
  const { state, outcome } = sweep;
  if (outcome !== "unfinished" && hasNoResult(sweep)) return "completed without a result";
  const isStopped = liveStatus.stops?.some(
    ({ stop, unknown_resources: unknownResources }) =>
      stop.resources.length === 0 || unknownResources.length > 0,
  );
  return state === "running" && isStopped ? "stopped" : (outcome ?? state);
}

/** A stop that names an unknown resource binds the whole fleet. */
export function describeStopScope({ resources }, unknownResources = []) {
  if (unknownResources.length > 0) return `the whole fleet (unknown resources: ${unknownResources.join(", ")})`;
  return resources.length > 0 ? resources.join(", ") : "the whole fleet";
}
