// One ordered pair: its verdict and evidence, or why it has none.

import { getJson } from "../api.js";
import { createRetestButton } from "../components/actions.js";
import { createEffectList, createVerdictBadges } from "../components/coupling_list.js";
import { loadDiagnosisCard } from "../components/diagnosis.js";
import {
  createCard,
  createDefinitionList,
  createLink,
  createLoopLink,
  createNotice,
  createPageHeading,
} from "../components/elements.js";
import { createEdgesPlot, createTrainPlots } from "../components/evidence_plot.js";
import { loadFindingNotices } from "../components/findings.js";
import { createStatusBadge } from "../components/pair_table.js";
import { createEstimateNotice } from "../components/suspects.js";
import { createBoundsTable, createEffectsCard, createScopeCard } from "../components/verdict_tables.js";
import { createAge, describePair, describePush } from "../descriptions.js";
import { createElement } from "../dom.js";
import { capitalizeText, formatChange, formatNumber, formatQuantity, formatTime } from "../format.js";
import { liveStatus, watchMapChanges, watchSweepBoundaries } from "../live_status.js";
import { reloadPage } from "../routes.js";

const UNTESTABLE_STATUSES = ["no_shared_resource", "monitor_only_sender"];

function createResultCard(pair, resource) {
  const { verdict, reason_description: reason } = pair;
  return createCard(
    "Result",
    createElement("div.controls", {}, createStatusBadge(pair), verdict && createVerdictBadges(verdict)),
    createElement(
      "div.summary",
      {},
      verdict && (reason || pair.is_open) && `In sweep ${verdict.sweep_id}: `,
      verdict?.coupled ? createEffectList(verdict) : describePair(pair, resource),
    ),
    verdict &&
      pair.is_open &&
      createNotice(
        "info",
        verdict.sweep_id === liveStatus.status?.sweep?.id
          ? "The sweep is still measuring this pair, and may find further effects."
          : "The current sweep is measuring this pair again.",
      ),
    reason &&
      createNotice(
        "warning",
        pair.status !== "undecided" && "A later sweep could not renew this verdict. ",
        `${reason.cause} ${reason.remedy}`,
      ),
    pair.withdrawnSweepId &&
      createNotice("info", `Sweep ${pair.withdrawnSweepId} withdrew its uncoupled verdict, because a response showed.`),
    pair.estimate && createEstimateNotice(pair.estimate),
    pair.undecided_bounds.length > 0 && [
      createElement("h3", {}, "Reached before the sweep stopped"),
      createBoundsTable(pair.undecided_bounds),
    ],
  );
}

function createEvidenceCard({ verdict, trace }) {
  const push = describePush(verdict.push_values, verdict.neutral_values);
  return createCard(
    "Evidence",
    createElement("p", {}, `Confirmed on ${verdict.channel} while ${verdict.sender} ${push}.`),
    trace
      ? createTrainPlots(trace, verdict.unit)
      : createElement("p.muted", {}, "The readings behind this verdict are not retained."),
    trace?.adjusted_readings.length === 0 &&
      createElement(
        "p.muted",
        {},
        "Only the raw readings were saved. They include drift and settling, which can be larger than the effect.",
      ),
    createElement("div.plots", {}, createEdgesPlot(verdict), createMeasurements(verdict)),
  );
}

function createMeasurements(verdict) {
  const { unit, coupled } = verdict;
  const rows = [...verdict.effects, ...verdict.bounds];
  const seconds = rows.find(({ channel }) => channel === verdict.channel)?.horizon_seconds;
  return createDefinitionList("details", [
    coupled && ["Fitted level at neutral", `${Number(verdict.baseline?.toPrecision(6))} ${unit}`],
    Boolean(seconds) && ["Integrating channel", `Sizes in ${unit || "its unit"} are changes within ${seconds} s.`],
    !coupled && [
      `Effect on ${verdict.channel} ± standard error`,
      `${formatChange(verdict.effect)} ± ${formatQuantity(verdict.effect_error, unit)}`,
    ],
    verdict.p_value !== null && ["p-value of the randomization test", formatNumber(verdict.p_value)],
    [
      "Measured",
      [createAge(verdict.decided_at), `, in sweep ${verdict.sweep_id} (${formatTime(verdict.decided_at)})`],
    ],
    ["Fencing tokens", verdict.tokens.join(", ")],
    ["Verdict version", verdict.version],
  ]);
}

function omitWithdrawnVerdict(pair) {
  const isWithdrawn = pair.verdict?.is_provisional && !pair.verdict.coupled;
  return isWithdrawn ? { ...pair, verdict: null, withdrawnSweepId: pair.verdict.sweep_id } : pair;
}

const encodeResult = (pair) =>
  JSON.stringify([pair.is_open, pair.reason, pair.verdict?.version, pair.estimate?.is_suspect]);

export async function renderPairPage({ sweep, resource, ...parameters }, signal) {
  const loadPair = () => getJson("pair", { sender: parameters.sender, receiver: parameters.receiver, sweep });
  const firstLoad = loadPair();
  async function reloadIfChanged() {
    const results = await Promise.all([firstLoad, loadPair()]).catch(() => null);
    if (!signal.aborted && (!results || encodeResult(results[0]) !== encodeResult(results[1]))) reloadPage();
  }
  if (!sweep) {
    watchMapChanges(reloadIfChanged, signal);
    watchSweepBoundaries(reloadPage, signal);
  }
  const pair = omitWithdrawnVerdict(await firstLoad);
  const { sender, receiver, verdict } = pair;
  const canRetest = !sweep && !UNTESTABLE_STATUSES.includes(pair.status);
  return [
    createPageHeading(
      [createLoopLink(sender), " → ", createLoopLink(receiver)],
      createLink("pair", { sender: receiver, receiver: sender, resource }, "Show the opposite direction"),
      canRetest && createRetestButton("Retest pair", () => ({ pairs: [[sender, receiver]] })),
    ),
    !sweep && (await loadFindingNotices({ loop: sender, receiver })),
    createResultCard(pair, resource),
    !sweep && verdict?.coupled && (await loadDiagnosisCard(sender, receiver, signal)),
    verdict?.coupled && [createEvidenceCard(pair), createEffectsCard(verdict)],
    verdict && createScopeCard(verdict),
    verdict?.coupled === false && createCard("Measurements", createMeasurements(verdict)),
  ];
}
