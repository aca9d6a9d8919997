// A pair's diagnosis, the table of harms in ordinary operation, and the button that starts a diagnosis.

import { getJson, postJson } from "../api.js";
import { describeAge, describePath } from "../descriptions.js";
import { createElement, setChildren } from "../dom.js";
import { formatChange, formatNumber, formatPlural, formatQuantity, formatValues } from "../format.js";
import { session } from "../session.js";
import { createActionButton } from "./actions.js";
import {
  createBadge,
  createCard,
  createErrorMessage,
  createLink,
  createNotice,
  createPairLink,
  createTable,
  joinNodes,
} from "./elements.js";
import { INTERVAL_STANDARD_ERRORS, createResponsePlot } from "./response_plot.js";

const SHAPE_DESCRIPTIONS = {
  linear: "linear",
  quadratic: "quadratic",
  dead_zone: "a dead zone until",
  saturation: "a saturation from",
  step: "a step at",
  peak: "a peak at",
  irregular: "irregular",
};

const formatShare = (share) => `${Math.round(100 * share)}%`;

const describeChannel = ({ channel, moment }) =>
  moment === "variance" ? `${channel} (standard deviation)` : channel;

/** `request` is the body of POST /v1/diagnoses. Nothing starts before the dialog shows the cost. */
export function createDiagnosisButton(label, request) {
  let hasCost = false;
  async function showCost(container) {
    hasCost = false;
    try {
      const plan = await postJson("diagnoses/plan", request);
      const hours = formatNumber(Number(plan.held_loop_hours.toPrecision(2)));
      const text =
        `Expected cost for ${formatPlural(plan.pair_count, "pair")}: ${hours} held loop-hours on ` +
        `${formatPlural(plan.held_loop_count, "loop")}, and ${formatPlural(plan.pulse_count, "pulse")}.`;
      setChildren(container, createNotice("info", text));
      hasCost = true;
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
      if (!hasCost) throw new Error("the diagnosis cannot start without an estimate of its cost");
      return postJson("diagnoses", request);
    },
  });
}

export function createHarmTable(harms) {
  return createTable(
    ["Pair", "Channel", "Mean harm", "Tolerance", "Trials above it", "Updated"],
    harms.map((harm) => [
      [createPairLink(harm), describePath(harm)],
      describeChannel(harm),
      formatQuantity(harm.mean_harm, harm.unit),
      formatQuantity(harm.tolerance, harm.unit),
      [formatShare(harm.harmful_share), " ", harm.drifted_since !== null && createBadge("Drifted", "danger")],
      describeAge(harm.updated_at),
    ]),
  );
}

function createLimitTable(limits) {
  return createTable(
    ["Parameter", "Recommended", "Configured", "Set by"],
    limits.map((limit) => [
      limit.parameter,
      `${limit.low} to ${limit.high}`,
      `${limit.configured_low} to ${limit.configured_high}`,
      joinNodes(
        [...new Map([limit.low_cause, limit.high_cause].filter(Boolean))].map(([receiver, channel]) =>
          createLink("pair", { sender: limit.loop, receiver }, `${channel} of ${receiver}`),
        ),
      ),
    ]),
  );
}

function describeResponses(channel) {
  const sides = channel.curves.flatMap(({ parameter, sides }) =>
    sides
      .filter(({ shape }) => shape !== "none")
      .map(
        (side) =>
          `${parameter} toward ${side.side} changes it by up to ${formatChange(side.largest_effect, channel.unit)}; ` +
          `the shape is ${[SHAPE_DESCRIPTIONS[side.shape], side.knee ?? []].flat().join(" ")} ` +
          `(${formatShare(side.shape_probability)} likely).`,
      ),
  );
  const lag = `The lag is ${formatQuantity(channel.time_constant_seconds + channel.delay_seconds, "s")}.`;
  const checks = channel.joint_checks.map(
    (check) =>
      `Together, ${formatValues(check.values)} change it by ${formatChange(check.effect)} ± ` +
      `${formatQuantity(INTERVAL_STANDARD_ERRORS * check.effect_error, channel.unit)}` +
      (check.exceeds_tolerance ? ", which exceeds the tolerance." : "."),
  );
  return [...(sides.length > 0 ? [...sides, lag] : ["No single parameter moves this channel."]), ...checks];
}

export async function loadDiagnosisCard(sender, receiver) {
  const { diagnosis, is_outdated: isOutdated, operation } = await getJson("diagnosis", { sender });
  const button = createElement("p", {}, createDiagnosisButton("Diagnose pair", { pairs: [[sender, receiver]] }));
  if (!diagnosis?.receivers.includes(receiver)) {
    const text = "Not diagnosed. A diagnosis finds the parameter behind this coupling, and its safe range.";
    return createCard("Diagnosis", createElement("p.muted", {}, text), button);
  }
  const reason = new Map(Object.entries(diagnosis.incomplete_receivers)).get(receiver);
  const findLimit = (curve) => diagnosis.limits.find(({ parameter }) => parameter === curve.parameter);
  const channels = diagnosis.channels.filter((channel) => channel.receiver === receiver);
  const harms = operation?.harms.filter((harm) => harm.receiver === receiver) ?? [];
  const outdatedAgent = "The sender's agent is too old to push at chosen levels.";
  return createCard(
    "Diagnosis",
    isOutdated && createNotice("warning", "Out of date: the fleet or the sender's couplings have changed since."),
    reason &&
      createNotice("warning", `Incomplete. ${reason === "outdated_agent" ? outdatedAgent : session.reasons[reason].cause}`),
    diagnosis.amplitude < 1 &&
      createNotice("warning", `A guardrail kept the pushes within ${formatShare(diagnosis.amplitude)} of the extremes.`),
    createElement(
      "p.muted",
      {},
      `Measured ${describeAge(diagnosis.decided_at)}, in sweep ${diagnosis.sweep_id}. Limits are never applied automatically.`,
    ),
    diagnosis.limits.length > 0 && createLimitTable(diagnosis.limits),
    channels.map((channel) => [
      createElement("h3", {}, describeChannel(channel)),
      createElement("p", {}, describeResponses(channel).join(" ")),
      createElement(
        "div.plots",
        {},
        channel.curves.map((curve) =>
          createResponsePlot(channel, curve, findLimit(curve), operation?.histograms[curve.parameter]),
        ),
      ),
    ]),
    harms.length > 0 && [createElement("h3", {}, "In ordinary operation"), createHarmTable(harms)],
    button,
  );
}
