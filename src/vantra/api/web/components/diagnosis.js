// A pair's diagnosis, and the button that starts one.

import { getJson, postJson } from "../api.js";
import { createAge } from "../descriptions.js";
import { createElement, setChildren } from "../dom.js";
import { formatChange, formatDuration, formatNumber, formatPlural, formatPushLength, formatQuantity, formatValues } from "../format.js";
import { watchLiveStatus } from "../live_status.js";
import { reloadPage } from "../routes.js";
import { createActionButton } from "./actions.js";
import { createCard, createErrorMessage, createLink, createNotice, createTable, joinNodes } from "./elements.js";
import { createHarmTable, describeChannel, formatShare } from "./harms.js";
import { createIncompleteNotices, describeLimit, describeSustainedPushes, listLimitCauses } from "./limits.js";
import { loadItems } from "./pagination.js";
import { INTERVAL_STANDARD_ERRORS, createResponsePlot } from "./response_plot.js";
import { createLimitNotices } from "./sweep_fields.js";

const SHAPE_DESCRIPTIONS = {
  linear: "linear",
  quadratic: "quadratic",
  dead_zone: "a dead zone until",
  saturation: "a saturation from",
  step: "a step at",
  peak: "a peak at",
  irregular: "irregular",
};

/** Only an incremental diagnosis keeps a sender's tolerances. */
async function loadToleranceNotice({ senders = [], pairs = [], is_incremental: isIncremental }) {
  const names = isIncremental ? [] : [...senders, ...pairs.map(([sender]) => sender)];
  const views = await Promise.all(names.map((sender) => getJson("diagnosis", { sender })));
  const texts = views
    .flatMap(({ diagnosis }) => diagnosis?.tolerances ?? [])
    .map(({ channel, receiver, harm }) => `${channel}${receiver ? ` of ${receiver}` : ""} = ${harm}`);
  return (
    texts.length > 0 &&
    createNotice(
      "warning",
      `The tolerances are reset to min_effect (earlier: ${texts.join(", ")}), so the limits may move. `,
      "To keep them, run `vantra diagnose` with --tolerance.",
    )
  );
}

/**
 * `selection` is the body of POST /v1/diagnoses, or a function that loads it. Nothing starts before the dialog shows the cost.
 */
export function createDiagnosisButton(label, selection) {
  let pricedRequest = null;
  async function showCost(container) {
    pricedRequest = null;
    try {
      const request = typeof selection === "function" ? await selection() : selection;
      const plan = await postJson("diagnoses/plan", request);
      const hours = formatNumber(Number(plan.held_loop_hours.toPrecision(2)));
      const text =
        `Expected cost for ${formatPlural(plan.pair_count, "pair")}: ${hours} held loop-hours on ` +
        `${formatPlural(plan.held_loop_count, "loop")}, and ${formatPlural(plan.pulse_count, "pulse")}, ` +
        `in about ${formatDuration(plan.duration_hours * 3600)}.`;
      setChildren(container, createNotice("info", text), createLimitNotices(plan), await loadToleranceNotice(request));
      pricedRequest = request;
    } catch (error) {
      setChildren(container, createErrorMessage(error));
    }
  }
  return createActionButton({
    label,
    description:
      "Each sender pushes one parameter at a time to several levels, while the loops that it harms hold.",
    createFields() {
      const container = createElement("div", { "aria-live": "polite" }, "Estimating the cost…");
      showCost(container);
      return container;
    },
    sendRequest() {
      if (!pricedRequest) throw new Error("the diagnosis cannot start without an estimate of its cost");
      return postJson("diagnoses", pricedRequest);
    },
  });
}

/** With `loop`, it selects the harmful couplings from and to that loop. */
export const createHarmDiagnosisButton = (loop) =>
  createDiagnosisButton("Diagnose harmful couplings", async () => {
    if (!loop) return { is_incremental: true };
    const lists = await Promise.all(["harms", "harms/unmeasured"].map((path) => loadItems(path, { loop }, Infinity)));
    const pairs = lists.flatMap(({ items }) => items.map(({ sender, receiver }) => [sender, receiver]));
    if (pairs.length === 0) throw new Error(`${loop} has no harmful coupling`);
    return { pairs: [...new Map(pairs.map((pair) => [JSON.stringify(pair), pair])).values()], is_incremental: true };
  });

function createLimitTable(limits) {
  return createTable(
    ["Parameter", "Recommended", "Configured at the diagnosis", "Set by"],
    limits.map((limit) => [
      limit.parameter,
      `${limit.low} to ${limit.high}`,
      `${limit.configured_low} to ${limit.configured_high}`,
      joinNodes(
        listLimitCauses(limit).map(([receiver, channel]) =>
          createLink("pair", { sender: limit.loop, receiver }, `${channel} of ${receiver}`),
        ),
      ),
    ]),
  );
}

const formatInterval = (effect, error, unit) =>
  error === null
    ? formatChange(effect, unit)
    : `${formatChange(effect)} ± ${formatQuantity(INTERVAL_STANDARD_ERRORS * error, unit)}`;

/** The shape of a side is "none" unless a response is confirmed. */
function describeSide({ parameter, side, shape, points, ...response }, { unit }) {
  const size = formatInterval(response.largest_effect, response.largest_effect_error, unit);
  if (shape !== "none") {
    const description = [SHAPE_DESCRIPTIONS[shape], response.knee ?? []].flat().join(" ");
    return `${parameter} toward ${side} changes it by up to ${size}; the shape is ${description} (${formatShare(response.shape_probability)} likely).`;
  }
  if (points.length === 0) return `${parameter} toward ${side} is not measured.`;
  const [point] = points.toSorted((first, second) => Math.abs(second.effect) - Math.abs(first.effect));
  return `${parameter} toward ${side} has no confirmed effect; the largest measured change is ${formatInterval(point.effect, point.effect_error, unit)}.`;
}

function describeResponses(channel, findLimit) {
  const sides = channel.curves.flatMap((curve) => {
    const limit = findLimit(curve);
    const isOnSide = (value, side) => (value - limit.neutral) * (limit[`configured_${side}`] - limit.neutral) > 0;
    return curve.sides.map((response) => ({
      ...response,
      parameter: curve.parameter,
      points: curve.points.filter(({ value }) => isOnSide(value, response.side)),
    }));
  });
  sides.sort((first, second) => (first.shape === "none") - (second.shape === "none"));
  const slowPart = channel.slow_lag_seconds && `, and ${formatQuantity(channel.slow_lag_seconds, "s")} for a slower part`;
  const lag = channel.horizon_seconds
    ? `The level keeps moving during a push, so each change is that within ${formatQuantity(channel.horizon_seconds / 3600, "h")}.`
    : `The lag is ${formatQuantity(channel.time_constant_seconds + channel.delay_seconds, "s")}${slowPart ?? ""}.`;
  const sentences = [...sides.map((side) => describeSide(side, channel)), sides[0]?.shape !== "none" && lag];
  return createElement(
    "ul.responses",
    {},
    sentences.map((text) => text && createElement("li", {}, text)),
  );
}

function createCheckTable({ joint_checks: jointChecks, sustained_checks: sustainedChecks, tolerance, unit }) {
  const rows = [...sustainedChecks, ...jointChecks].map((check) => [
    formatValues(check.values),
    check.seconds ? `Sustained for ${formatPushLength(check.seconds)}` : "Short pulses",
    formatInterval(check.effect, check.effect_error, unit),
    check.exceeds_tolerance ? "Exceeds the tolerance" : "Passed",
  ]);
  const rule =
    `A check fails if its harm exceeds the tolerance of ${formatQuantity(tolerance, unit)} by more than its measurement error ` +
    "can explain. A correct limit puts the harm at the tolerance, so a check that passes may read above it.";
  return (
    rows.length > 0 && [
      createTable(["Check", "Push", "Change (95% interval)", "Result"], rows),
      createElement("p.muted.small", {}, rule),
    ]
  );
}

/** Reload the page once the active sweep has finished `sender`. */
function watchRunningDiagnosis(sender, signal) {
  let previousCount = null;
  watchLiveStatus(async ({ status }) => {
    const count = (status?.side_diagnosis ?? status?.sweep)?.progress.open_count;
    if (count === previousCount) return;
    previousCount = count;
    const view = await getJson("diagnosis", { sender }).catch(() => (previousCount = null));
    if (view?.running_receivers.length === 0 && !signal.aborted) reloadPage();
  }, signal);
}

export async function loadDiagnosisCard(sender, receiver, signal) {
  const view = await getJson("diagnosis", { sender });
  const { diagnosis, operation } = view;
  const isRunning = view.running_receivers.includes(receiver);
  if (isRunning) watchRunningDiagnosis(sender, signal);
  const runningNotice =
    isRunning &&
    createNotice("info", "A diagnosis of this pair is running. ", createLink("operations", {}, "Show its progress"));
  const button =
    !isRunning && createElement("p", {}, createDiagnosisButton("Diagnose pair", { pairs: [[sender, receiver]] }));
  if (!diagnosis?.receivers.includes(receiver)) {
    const text = "Not diagnosed. A diagnosis finds the parameter behind this coupling, and its safe range.";
    return createCard("Diagnosis", runningNotice || createElement("p.muted", {}, text), button);
  }
  const findLimit = (curve) => diagnosis.limits.find(({ parameter }) => parameter === curve.parameter);
  const channels = diagnosis.channels.filter((channel) => channel.receiver === receiver);
  const state = { is_outdated: view.is_outdated, is_complete: !Object.hasOwn(diagnosis.incomplete_receivers, receiver) };
  const harms = (operation?.harms ?? []).filter((harm) => harm.receiver === receiver);
  const findHorizon = (harm) =>
    channels.find(({ channel, moment }) => channel === harm.channel && moment === harm.moment)?.horizon_seconds;
  const recommendations = diagnosis.limits.map(describeLimit).filter(Boolean);
  return createCard(
    "Diagnosis",
    runningNotice,
    recommendations.map((sentence) => createElement("p.recommendation", {}, sentence)),
    recommendations.length === 0 &&
      Object.keys(diagnosis.incomplete_receivers).length === 0 &&
      createElement("p.recommendation", {}, `${sender} needs no limit: its whole range is within the tolerances.`),
    view.is_outdated && createNotice("warning", "Out of date: the fleet or the sender's couplings have changed since."),
    createIncompleteNotices(sender, diagnosis.incomplete_receivers),
    diagnosis.amplitude < 1 &&
      createNotice("warning", `A guardrail kept the pushes within ${formatShare(diagnosis.amplitude)} of the extremes.`),
    createElement(
      "p.muted",
      {},
      ["Measured ", createAge(diagnosis.decided_at), `, in sweep ${diagnosis.sweep_id}. `],
      [...new Set(diagnosis.limits.map((limit) => `${describeSustainedPushes(limit, diagnosis.channels)} `))],
      "Limits are never applied automatically.",
    ),
    diagnosis.limits.length > 0 && createLimitTable(diagnosis.limits),
    channels.map((channel) => [
      createElement("h3", {}, describeChannel(channel)),
      describeResponses(channel, findLimit),
      createElement(
        "div.plots",
        {},
        channel.curves.map((curve) =>
          createResponsePlot(channel, curve, findLimit(curve), operation?.histograms[curve.parameter]),
        ),
      ),
      createCheckTable(channel),
    ]),
    harms.length > 0 && [
      createElement("h3", {}, "In ordinary operation"),
      createHarmTable(harms.map((harm) => ({ ...harm, ...state, horizon_seconds: findHorizon(harm) }))),
    ],
    button,
  );
}
