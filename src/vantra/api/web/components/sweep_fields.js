// The expected cost, the deadline and the measurement hours in the dialog that starts a sweep or a retest.

import { postJson } from "../api.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatDuration, formatPlural } from "../format.js";
import { session } from "../session.js";
import { createInputField, createNotice } from "./elements.js";

function describeBasis({ based_on_sweep_id: sweepId, round_count: roundCount }) {
  if (roundCount !== null) {
    return sweepId === null
      ? "From a dry run; no sweep has measured this fleet's noise and couplings yet"
      : "From a dry run on the measured map";
  }
  return sweepId === null ? "No sweep has measured this fleet yet; `vantra plan` simulates one" : `From sweep ${sweepId}`;
}

function describeCost(estimate) {
  const { pair_count: pairCount, round_count: roundCount } = estimate;
  const qualifier = estimate.based_on_sweep_id === null && roundCount === null ? "at least" : "about";
  const rounds = roundCount ? `, with ${formatPlural(roundCount, "round")} and their rests` : "";
  return (
    `Cost of ${formatPlural(pairCount, "pair")}: ${qualifier} ${formatCount(estimate.held_loop_hours)} held loop-hours` +
    ` in ${formatDuration(estimate.sweep_hours * 3600)}${rounds}. ${describeBasis(estimate)}.`
  );
}

/** `estimate` is that of a sweep, a retest, a diagnosis or an investigation. */
export const createLimitNotices = ({ limiting_reasons: reasons }) =>
  reasons.map((reason) =>
    createNotice(
      "warning",
      `It would not finish, so that cost covers only a part. ${session.reasons[reason].cause} ${session.reasons[reason].remedy}`,
    ),
  );

function createEstimateNotices(estimate, deadlineHours) {
  const { calendar_hours: calendarHours, sweep_hours: sweepHours } = estimate;
  const calendarTime = calendarHours === null ? "over a month" : formatDuration(calendarHours * 3600);
  return [
    estimate.delay && createNotice("warning", estimate.delay),
    createNotice("info", describeCost(estimate)),
    createLimitNotices(estimate),
    calendarTime !== formatDuration(sweepHours * 3600) &&
      createNotice("info", `With the blackouts and measurement hours, that takes ${calendarTime}.`),
    !estimate.has_full_window &&
      createNotice("warning", "No window fits a whole hold (max_hold_seconds), so pairs may stay undecided."),
    sweepHours > deadlineHours &&
      createNotice("warning", "That exceeds the deadline, so some pairs would be left for the next sweep."),
  ];
}

/** `loadScope` gives the pairs of a retest, or nothing for a full sweep. */
export function createSweepFields(loadScope) {
  const cost = createElement(
    "div.stack",
    { role: "status" },
    createNotice("neutral", "Estimating the cost…"),
  );
  const deadlineField = createInputField("Deadline in hours", {
    name: "deadline",
    type: "number",
    min: 0,
    step: "any",
  });
  const deadlineInput = deadlineField.querySelector("input");
  const hourFields = [
    createInputField("Measure only from", { name: "start", type: "time", onchange: updateEstimate }),
    createInputField("Until", { name: "end", type: "time", onchange: updateEstimate }),
  ];
  let requestCount = 0;
  async function updateEstimate() {
    const requestIndex = ++requestCount;
    const [start, end] = hourFields.map((field) => field.querySelector("input").value);
    let notices;
    try {
      const hours = start && end ? [{ start, end }] : undefined;
      const estimate = await postJson("sweeps/estimate", { scope: await loadScope(), measurement_hours: hours });
      deadlineInput.placeholder = estimate.deadline_hours;
      notices = () => createEstimateNotices(estimate, Number(deadlineInput.value || estimate.deadline_hours));
    } catch (error) {
      const subject = error.status === 409 ? "It cannot start now" : "The cost is unknown";
      notices = () => createNotice("warning", `${subject}: ${error.message}.`);
    }
    if (requestIndex < requestCount) return;
    deadlineInput.oninput = () => setChildren(cost, notices());
    deadlineInput.oninput();
  }
  updateEstimate();
  return [
    cost,
    deadlineField,
    createElement("div.heading", {}, hourFields),
    createElement("p.muted.small", {}, "Optional times of day, in the schedule's time zone."),
  ];
}

/** Return the request's fields for the values that are set. */
export function parseSweepFields({ deadline, start, end }) {
  if (Boolean(start) !== Boolean(end)) throw new Error("give both times of day, or neither");
  return {
    deadline_seconds: deadline ? Number(deadline) * 3600 : undefined,
    measurement_hours: start ? [{ start, end }] : undefined,
  };
}
