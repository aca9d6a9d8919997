// A loop's newest investigation with its live ranking, and the list of the fleet's.

import { getJson, postJson } from "../api.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { formatCount, formatDuration, formatEnumValue, formatPlural, formatQuantity, formatTime } from "../format.js";
import { watchRecovery } from "../live_status.js";
import { reloadPage } from "../routes.js";
import { createActionButton } from "./actions.js";
import { createBadge, createCard, createLoopLink, createNotice, createTable } from "./elements.js";
import { formatEffect, formatMeasuredValues } from "./findings.js";
import { createLimitNotices } from "./sweep_fields.js";

const RANKING_LENGTH = 5;
const LIST_LENGTH = 16;
const STATUS_SEVERITIES = { confirmed: "danger", suspect: "warning" };
const OUTCOME_SEVERITIES = { cause_found: "danger", no_cause: "success" };

function describePlan(plan) {
  const describeCourse = (name) =>
    `${formatDuration(plan[`${name}_hours`] * 3600)} and ${formatCount(plan[`${name}_held_loop_hours`])} held loop-hours`;
  return (
    `A first ranking of ${formatPlural(plan.neighbor_count, "neighbor")} takes about ${formatDuration(plan.first_ranking_hours * 3600)}. ` +
    `With a cause, it ends after about ${describeCourse("cause")}; without any, after ${describeCourse("no_cause")}. ` +
    `If the loop is noisy, ruling one out takes up to ${describeCourse("noisy")}.`
  );
}

/** An incident does not wait for the estimate. */
function createCostField(loopId) {
  const container = createElement("div.stack", { role: "status" }, createNotice("neutral", "Estimating the cost…"));
  postJson("investigations/plan", { loop: loopId }).then(
    (plan) =>
      setChildren(container, plan.first_ranking_hours && createNotice("info", describePlan(plan)), createLimitNotices(plan)),
    (error) => setChildren(container, createNotice("warning", `The cost is unknown: ${error.message}.`)),
  );
  return container;
}

export const createInvestigationButton = (loopId) =>
  createActionButton({
    label: "Investigate",
    description:
      `Find which neighbor harms ${loopId} now. It holds where it is, and its neighbors return to neutral at ` +
      "different times. A suspect is then pushed to values that its own tuner has used. A sweep waits on these resources.",
    createFields: () => createCostField(loopId),
    sendRequest: () => postJson("investigations", { loop: loopId }),
    onSuccess: reloadPage,
  });

const createCancelButton = ({ id }) =>
  createActionButton(
    {
      label: "Cancel investigation",
      description: `The holds and pushes of investigation ${id} end. Its ranking and findings stay.`,
      sendRequest: () => postJson("investigation/cancel", { id }),
      onSuccess: reloadPage,
    },
    { "data-investigation": id },
  );

function createRankingTable({ ranking }) {
  const rows = ranking
    .slice(0, RANKING_LENGTH)
    .map((row) => [
      createLoopLink(row.sender),
      [createBadge(formatEnumValue(row.status), STATUS_SEVERITIES[row.status]), row.is_on_map && " (harmful on the map)"],
      `${Math.round(100 * row.probability)}%`,
      row.effect !== null && formatEffect(row),
      [formatMeasuredValues(row.values), row.partners.map((id) => [" with ", createLoopLink(id)])],
    ]);
  return createTable(["Sender", "Status", "Probability", "Effect", "Sender's values"], rows);
}

const createStateBadge = ({ state, outcome }) =>
  createBadge(formatEnumValue(outcome ?? state), outcome ? (OUTCOME_SEVERITIES[outcome] ?? "warning") : "info");

function createInvestigationCard(investigation) {
  const { id, state, outcome, detail, next_update_at: updateTime, channels } = investigation;
  const noise = channels.map((summary) => `${summary.channel} ${formatQuantity(summary.noise, summary.unit)}`);
  const bounds = channels
    .filter((summary) => summary.ruled_out_effect && ["no_cause", "incomplete"].includes(outcome))
    .map((summary) => `${summary.channel} ${formatQuantity(summary.ruled_out_effect, summary.unit)}`);
  return createCard(
    `Investigation ${id}`,
    createElement(
      "div.controls",
      {},
      createStateBadge(investigation),
      state === "running" && createCancelButton(investigation),
    ),
    createElement("p", { role: "status" }, detail, updateTime && ` Next result: ${formatTime(updateTime)}.`),
    channels.some((summary) => summary.is_beyond_guardrail) &&
      createNotice("warning", "The loop was beyond its guardrail, so neighbors are only returned to neutral."),
    outcome !== "no_cause" && createRankingTable(investigation),
    createElement(
      "p.muted",
      {},
      `Started ${formatTime(investigation.started_at)} by ${investigation.started_by}. `,
      `${formatPlural(investigation.neighbor_count, "neighbor")}, `,
      `${formatCount(investigation.held_loop_hours)} held loop-hours.`,
      noise.length > 0 && ` Noise: ${noise.join(", ")}.`,
      bounds.length > 0 && ` A harm below this may be missed: ${bounds.join(", ")}.`,
    ),
  );
}

/** Return the newest investigations of the fleet, the running ones first, or nothing if there is none. */
export async function loadInvestigationList() {
  const investigations = await getJson("investigations");
  const rows = investigations
    .sort((a, b) => (a.finished_at !== null) - (b.finished_at !== null) || b.started_at - a.started_at)
    .slice(0, LIST_LENGTH)
    .map((investigation) => [
      investigation.id,
      createLoopLink(investigation.request.loop),
      createStateBadge(investigation),
      `${formatTime(investigation.started_at)} by ${investigation.started_by}`,
      investigation.detail,
    ]);
  return rows.length > 0 && createCard("Investigations", createTable(["Id", "Loop", "State", "Started", "Detail"], rows));
}

/** Return nothing if the loop has no investigation. A new finding reloads the page, which lists it. */
export async function loadInvestigationCard(loopId, signal) {
  let [investigation] = await getJson("investigations", { loop: loopId });
  if (!investigation) return null;
  const container = createElement("div", {}, createInvestigationCard(investigation));
  watchRecovery(async () => {
    if (investigation.finished_at !== null) return;
    // The header reports an outage.
    const current = await getJson("investigation", { id: investigation.id }).catch(() => investigation);
    if (signal.aborted) return;
    if (current.finished_at !== null || current.findings.length > investigation.findings.length) reloadPage();
    investigation = current;
    patchChildren(container, createInvestigationCard(current));
  }, signal);
  return container;
}
