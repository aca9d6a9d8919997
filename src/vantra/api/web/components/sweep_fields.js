// The expected cost, the deadline and the measurement hours in the dialog that starts a sweep or a retest.

import { postJson } from "../api.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatDuration, formatPlural } from "../format.js";
import { createInputField, createNotice } from "./elements.js";

function describeCost({ pair_count: pairCount, based_on_sweep_id: sweepId, ...estimate }) {
  const qualifier = sweepId === null ? "at least" : "about";
  const basis =
    sweepId === null
      ? "No sweep has measured this fleet yet; `vantra plan` simulates one"
      : `From sweep ${sweepId}`;
  return (
    `Cost of ${formatPlural(pairCount, "pair")}: ${qualifier} ${formatCount(estimate.held_loop_hours)} held loop-hours` +
    ` in ${formatDuration(estimate.sweep_hours * 3600)}. ${basis}.`
  );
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
  async function showEstimate() {
    const estimate = await postJson("sweeps/estimate", { scope: await loadScope() });
    deadlineInput.placeholder = estimate.deadline_hours;
    deadlineInput.oninput = () =>
      setChildren(
        cost,
        createNotice("info", describeCost(estimate)),
        estimate.sweep_hours > Number(deadlineInput.value || estimate.deadline_hours) &&
          createNotice(
            "warning",
            "That exceeds the deadline, so some pairs would be left for the next sweep.",
          ),
      );
    deadlineInput.oninput();
  }
  showEstimate().catch((error) =>
    setChildren(cost, createNotice("warning", `The cost is unknown: ${error.message}.`)),
  );
  return [
    cost,
    deadlineField,
    createElement(
      "div.heading",
      {},
      createInputField("Measure only from", { name: "start", type: "time" }),
      createInputField("Until", { name: "end", type: "time" }),
    ),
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
