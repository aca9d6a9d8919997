// Live state: sweep progress and cost, held loops, voids, quarantines and emergency stops.

import { getJson } from "../api.js";
import {
  createQuarantineReleaseButton,
  createStartButton,
  createStopReleaseButton,
  createSweepButton,
} from "../components/actions.js";
import {
  createCard,
  createDefinitionList,
  createEmptyMessage,
  createErrorMessage,
  createLink,
  createLoopLink,
  createNotice,
  createPageHeading,
  createResourceLinks,
  createTable,
} from "../components/elements.js";
import { loadInvestigationList } from "../components/investigation.js";
import {
  computeSweepProgress,
  describeAge,
  describeStopScope,
  describeSweepKind,
  describeSweepState,
  hasNoResult,
} from "../descriptions.js";
import { createElement, patchChildren } from "../dom.js";
import {
  formatCount,
  formatDuration,
  formatEnumValue,
  formatPlural,
  formatTime,
  formatValues,
} from "../format.js";
import { watchLiveStatus } from "../live_status.js";
import { session } from "../session.js";

const MAX_LIVE_ROWS = 200;
const ACTIONS_BY_STATE = { running: ["pause", "cancel"], paused: ["resume", "cancel"], cancelling: [] };
const IDLE_TEXTS = {
  measurement_hours: "It is outside of the sweep's measurement hours.",
  time_of_day: "The open pairs must be measured at another time of day.",
  rest: "The loops rest until the next round.",
  planning: "The last round is being analyzed, or the next one planned.",
};

const createLimitMessage = (totalCount, rowCount = MAX_LIVE_ROWS) =>
  totalCount > rowCount &&
  createElement("p.muted.small", {}, `The first ${rowCount} of ${formatCount(totalCount)} are listed.`);

function describeExpectedEnd({ expected_end_at: endAt, is_stopped: isStopped }, time, nextRoundAt) {
  if (!endAt) return isStopped && "unknown during a stop";
  return nextRoundAt > endAt ? `over ${formatDuration(nextRoundAt - time)}` : formatDuration(endAt - time);
}

/** The Undecided page covers all sweeps, so only a count that is on it links to it. */
const createUndecidedLink = (count, parameters = {}) =>
  count > 0 ? createLink("undecided", parameters, formatCount(count)) : formatCount(count);

function listForecasts({ sweep: { progress, ...sweep }, time, next_round_at: nextRoundAt }) {
  const remainingHours = progress.remaining_held_loop_hours;
  const expectedEnd = describeExpectedEnd(progress, time, nextRoundAt);
  return [
    remainingHours !== null && ["Remaining loop-hours", `about ${formatCount(remainingHours)}`],
    expectedEnd && ["Expected to end in", expectedEnd],
    sweep.deadline_seconds && [
      progress.deadline_at ? "Deadline in" : "Measuring time left",
      formatDuration(
        progress.deadline_at ? progress.deadline_at - time : sweep.deadline_seconds - progress.active_seconds,
      ),
    ],
    nextRoundAt !== null && ["Next round in", formatDuration(nextRoundAt - time)],
  ];
}

function createSweepNotices({ sweep, idle_reason: idleReason }) {
  const { progress, measurement_hours: hours } = sweep;
  return [
    sweep.outcome === "unfinished" &&
      createNotice(
        "warning",
        `${formatPlural(progress.overdue_count, "pair")} did not fit the deadline. `,
        "The next sweep continues from their evidence. ",
        createLink("undecided", {}, "See which look coupled"),
        ".",
      ),
    hasNoResult(sweep) &&
      createNotice(
        "warning",
        sweep.diagnosis
          ? ["It has measured nothing. ", progress.incomplete_reasons.map((reason) => `${session.reasons[reason]?.cause ?? formatEnumValue(reason)} `)]
          : ["It has decided no pair, and any earlier verdicts stay. ", createLink("undecided", {}, "See why"), "."],
      ),
    progress.deadline_warning && createNotice("warning", progress.deadline_warning.message),
    sweep.diagnosis &&
      sweep.finished_at !== null &&
      createNotice("info", createLink("limits", {}, "See the recommended limits"), "."),
    IDLE_TEXTS[idleReason] && createNotice("neutral", `No loop is held. ${IDLE_TEXTS[idleReason]}`),
    hours.length > 0 &&
      createElement(
        "p.muted",
        {},
        `Measurement hours: ${hours.map(({ start, end }) => `${start}–${end}`).join(", ")}, in the schedule's time zone.`,
      ),
  ];
}

function createProgress(status) {
  const { sweep, time, held_loop_count: heldLoopCount, loop_count: loopCount } = status;
  const { progress } = sweep;
  const decidedCount = progress.coupled_count + progress.uncoupled_count;
  const verdictCounts = [
    ["Coupled", createLink("couplings", { show: "all" }, formatCount(progress.coupled_count))],
    ["Uncoupled", formatCount(progress.uncoupled_count)],
    ["Undecided", createUndecidedLink(progress.undecided_count)],
  ];
  const diagnosisCounts = [
    ["Diagnosed", formatCount(progress.coupled_count)],
    ["Incomplete", formatCount(progress.undecided_count)],
  ];
  const origin = `Started ${formatTime(sweep.started_at)}${sweep.started_by && ` by ${sweep.started_by}`}`;
  const fraction = computeSweepProgress(sweep) || 0;
  const summary = `${formatCount(decidedCount)} of ${formatPlural(progress.pair_count, "pair")} ${sweep.diagnosis ? "diagnosed" : "decided"}`;
  const isEstimated = sweep.diagnosis && sweep.finished_at === null;
  const openCount = progress.pair_count - decidedCount - progress.undecided_count;
  return [
    createElement("progress", {
      max: isEstimated ? 1 : progress.pair_count || 1,
      value: isEstimated ? fraction : decidedCount,
      "aria-label": isEstimated ? "Expected held time" : "Decided pairs",
    }),
    createElement(
      "p.muted",
      {},
      `${isEstimated ? `About ${Math.floor(100 * fraction)}% of the held time is done. ` : ""}${summary}. ${origin}.`,
    ),
    createDefinitionList("statistics", [
      ...(sweep.diagnosis ? diagnosisCounts : verdictCounts),
      [
        isEstimated ? "Open" : "Not measured",
        progress.not_measured_count > 0 && !sweep.diagnosis
          ? createUndecidedLink(progress.not_measured_count, { reason: "sweep_cancelled" })
          : formatCount(openCount),
      ],
      ["Loops held now", `${formatCount(heldLoopCount)} of ${formatCount(loopCount)}`],
      ["Held loop-hours", formatCount(progress.held_loop_hours)],
      ["Elapsed", formatDuration((sweep.finished_at ?? time) - sweep.started_at)],
      ...(sweep.finished_at === null ? listForecasts(status) : []),
      ["Rounds", formatCount(progress.round_count)],
      ["Experiments", formatCount(progress.experiment_count)],
    ]),
  ];
}

function createBlockingLoopsTable({ blocking_loops: loops, blocking_loop_count: totalCount }) {
  const rows = loops.map(({ loop, reason, detail }) => [
    createLoopLink(loop),
    formatEnumValue(reason),
    detail,
  ]);
  return [
    createTable(["Blocking loop", "Reason", "Detail"], rows),
    createLimitMessage(totalCount, rows.length),
  ];
}

function createSweepCard(status) {
  const { sweep, next_scheduled_at: nextScheduledAt, blackout_until: blackoutUntil } = status;
  const schedule =
    nextScheduledAt === null
      ? "No sweep is scheduled."
      : `Next scheduled sweep: ${formatTime(nextScheduledAt)}.`;
  const presence = `${formatCount(status.online_loop_count)} of ${formatPlural(status.loop_count, "loop")} online.`;
  const waits = Object.entries(sweep?.progress.waiting_for ?? {}).map(
    ([reason, count]) => `${reason.replaceAll("_", " ")} (${formatPlural(count, "loop")})`,
  );
  const buttons =
    ACTIONS_BY_STATE[sweep?.state]?.map((action) => createSweepButton(action, sweep.id)) ??
    createStartButton();
  return createCard(
    sweep
      ? `Sweep ${sweep.id}${sweep.kind === "full" ? "" : ` (${describeSweepKind(sweep)})`}: ${describeSweepState(sweep)}`
      : "No sweep yet",
    sweep ? createProgress(status) : createElement("p", {}, "Nothing moves until a sweep starts."),
    // One element, so that a notice that appears does not replace the focused button below it.
    createElement(
      "div.stack",
      {},
      status.is_store_full &&
        createNotice(
          "danger",
          "The store is full, so no experiment starts and no result is saved. Raise etcd's quota or free disk space.",
        ),
      ...(status.data_groups ?? [])
        .filter((group) => !group.is_available || group.is_full)
        .map((group) =>
          createNotice(
            "danger",
            `Data group ${group.index} is ${group.is_available ? "full" : "unavailable"}, so its receivers' results are not saved.`,
          ),
        ),
      status.is_restore_unconfirmed &&
        createNotice(
          "danger",
          "No experiment starts until an operator confirms the restore with “vantra quarantine confirm-restore”.",
        ),
      status.investigation_count > 0 &&
        createNotice(
          "info",
          `Running: ${formatPlural(status.investigation_count, "investigation")}. They hold loops, and go ahead of a sweep.`,
        ),
      sweep && createSweepNotices(status),
    ),
    waits.length > 0 && createNotice("info", `Open pairs are waiting: ${waits.join(", ")}.`),
    sweep?.progress.blocking_loop_count > 0 && createBlockingLoopsTable(sweep.progress),
    blackoutUntil !== null &&
      createNotice("info", `A blackout window prevents holds and pushes until ${formatTime(blackoutUntil)}.`),
    createElement(
      "div.heading",
      {},
      createElement("p.muted", {}, `${presence} ${schedule}`),
      createElement("div.controls", {}, buttons),
    ),
  );
}

function createDiagnosisCard(status) {
  const sweep = status.side_diagnosis;
  return (
    sweep &&
    createCard(
      `Diagnosis ${sweep.id}, ahead of the sweep: ${describeSweepState(sweep)}`,
      createProgress({ ...status, sweep, next_round_at: null }),
      createElement(
        "div.controls",
        {},
        ACTIONS_BY_STATE[sweep.state]?.map((action) => createSweepButton(action, sweep.id, "diagnosis")),
      ),
    )
  );
}

function createConfirmationStatus(unconfirmedLoops) {
  if (unconfirmedLoops.length === 0) return createNotice("success", "Every affected loop has confirmed.");
  return [
    createNotice("warning", `Not confirmed by ${formatPlural(unconfirmedLoops.length, "loop")}:`),
    createElement("p.bounded", { tabindex: 0 }, unconfirmedLoops.join(", ")),
  ];
}

function createStopCard({
  stop,
  is_partial: isPartial,
  is_fleet_known: isFleetKnown,
  unconfirmed_loops: unconfirmedLoops,
  unknown_resources: unknownResources,
}) {
  const scope = describeStopScope(stop, unknownResources);
  const origin = `Issued by ${stop.actor}, ${describeAge(stop.created_at)}${stop.reason ? `: ${stop.reason}` : "."}`;
  return createCard(
    `Emergency stop on ${scope}`,
    createElement("div.heading", {}, createElement("p", {}, origin), createStopReleaseButton(stop, scope)),
    isPartial &&
      createNotice(
        "warning",
        "Partial: the store does not have this stop yet, so it binds only the nodes that received it.",
      ),
    isFleetKnown
      ? createConfirmationStatus(unconfirmedLoops)
      : createNotice("warning", "This node has not loaded the fleet, so the unconfirmed loops are unknown."),
  );
}

function createQuarantinesCard(quarantines) {
  const rows = quarantines
    .slice(0, MAX_LIVE_ROWS)
    .map((quarantine) => [
      createLoopLink(quarantine.loop),
      quarantine.values.map(formatValues).join(" or ") || "unknown",
      createResourceLinks(quarantine.resources),
      formatEnumValue(quarantine.reason),
      formatDuration(quarantine.age_seconds),
      quarantine.token,
      createQuarantineReleaseButton(quarantine),
    ]);
  const headers = [
    "Loop",
    "Values possibly in force",
    "Blocked resources",
    "Reason",
    "Age",
    "Token",
    "Action",
  ];
  return createCard(
    "Quarantines",
    rows.length > 0 ? createTable(headers, rows) : createEmptyMessage("No resource is quarantined."),
    createLimitMessage(quarantines.length),
  );
}

function createVoidsCard({ voids = {}, receiver_voids: receiverVoids = {} }) {
  const countVoids = (reason) => (voids[reason] ?? 0) + (receiverVoids[reason] ?? 0);
  const rows = Object.keys({ ...voids, ...receiverVoids })
    .sort((first, second) => countVoids(second) - countVoids(first))
    .map((reason) => [
      formatEnumValue(reason),
      formatCount(voids[reason] ?? 0),
      formatCount(receiverVoids[reason] ?? 0),
    ]);
  return createCard(
    "Voids by reason",
    rows.length > 0
      ? createTable(["Reason", "Whole experiments", "For one receiver"], rows)
      : createEmptyMessage("No experiment was voided."),
  );
}

async function loadHeldLoops(time) {
  const { items, total_count: totalCount } = await getJson("holds", { limit: MAX_LIVE_ROWS });
  if (items.length === 0) return createEmptyMessage("No loop is held.");
  const rows = items.map((hold) => [
    createLoopLink(hold.loop),
    hold.round_id,
    formatDuration(time - hold.start),
    formatDuration(hold.end - time),
  ]);
  return [
    createElement("div.bounded", {}, createTable(["Loop", "Round", "Held for", "Resumes in"], rows)),
    createLimitMessage(totalCount),
  ];
}

async function loadProposalsCard() {
  const rows = (await getJson("fleet/proposals")).map(({ id, owner, actor, created_at: createdAt, reasons }) => [
    id,
    owner,
    `${actor}, ${formatTime(createdAt)}`,
    reasons.join("; "),
  ]);
  return (
    rows.length > 0 &&
    createCard(
      "Fleet changes that wait for approval",
      createTable(["Proposal", "Owner", "Requested by", "Reasons"], rows),
      createElement("p.muted", {}, "An operator reviews and applies one with “vantra fleet approve PROPOSAL”."),
    )
  );
}

export function renderOperationsPage(_parameters, signal) {
  const [summary, heldLoops, voids, quarantineList, proposals, investigations] = Array.from({ length: 6 }, () =>
    createElement("div.stack"),
  );
  let lastInvestigationCount = null;
  watchLiveStatus(async ({ status, stops, quarantines, error }) => {
    patchChildren(summary, stops?.map(createStopCard), status && [createSweepCard(status), createDiagnosisCard(status)]);
    patchChildren(voids, status && createVoidsCard(status.sweep?.progress ?? {}));
    patchChildren(quarantineList, quarantines && createQuarantinesCard(quarantines));
    patchChildren(
      heldLoops,
      status && !error
        ? await loadHeldLoops(status.time).catch(createErrorMessage)
        : createEmptyMessage("Unknown."),
    );
    if (status && !error && (status.investigation_count > 0 || lastInvestigationCount !== 0)) {
      lastInvestigationCount = status.investigation_count;
      patchChildren(investigations, await loadInvestigationList().catch(createErrorMessage));
    }
  }, signal);
  // The header already reports an outage.
  loadProposalsCard().then(
    (card) => patchChildren(proposals, card),
    (error) => error.isOutage || patchChildren(proposals, createErrorMessage(error)),
  );
  return [
    createPageHeading("Operations", "Updated every 2 seconds. Costs and voids cover finished rounds."),
    summary,
    investigations,
    quarantineList,
    proposals,
    createElement("div.columns", {}, createCard("Held loops", heldLoops), voids),
  ];
}
