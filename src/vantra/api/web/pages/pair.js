// One ordered pair: its verdict and evidence, or why it has none.

import { getJson } from "../api.js";
import { createRetestButton } from "../components/actions.js";
import { createVerdictBadges } from "../components/coupling_list.js";
import {
  createCard,
  createDefinitionList,
  createLoopLink,
  createNotice,
  createPageHeading,
  createPairLink,
  createResourceLinks,
} from "../components/elements.js";
import { createEdgesPlot, createReadingsPlot } from "../components/evidence_plot.js";
import { createStatusBadge } from "../components/pair_table.js";
import { describeAge, describePair, describePush, describeReason, describeRuledOutLag } from "../descriptions.js";
import { createElement } from "../dom.js";
import { capitalizeText, formatChange, formatNumber, formatQuantity, formatTime } from "../format.js";

const UNTESTABLE_STATUSES = ["no_shared_resource", "monitor_only_sender"];

function createEvidenceCard({ verdict, trace }) {
  return createCard(
    "Evidence",
    createElement(
      "div.plots",
      {},
      trace && createReadingsPlot(trace, verdict.unit),
      createEdgesPlot(verdict),
    ),
    !trace && createElement("p.muted", {}, "The readings behind this verdict are not retained."),
  );
}

function createMeasurementsCard(verdict) {
  const { unit, coupled } = verdict;
  return createCard(
    "Measurements",
    createDefinitionList("details", [
      ["Channel", verdict.channel],
      ["Shared resources", createResourceLinks(verdict.resources)],
      ["Push", capitalizeText(describePush(verdict))],
      [
        "Steady-state effect ± standard error",
        `${formatChange(verdict.effect)} ± ${formatQuantity(verdict.effect_error, unit)}`,
      ],
      !coupled && ["Smallest effect ruled out", formatQuantity(verdict.ruled_out_effect, unit)],
      !coupled && ["Lags tested", capitalizeText(describeRuledOutLag(verdict))],
      ["Level at neutral", formatQuantity(verdict.baseline, unit)],
      coupled && ["Rise edge", formatChange(verdict.rise, unit)],
      coupled && ["Fall edge", formatChange(verdict.fall, unit)],
      coupled && ["Threshold", formatQuantity(verdict.threshold, unit)],
      verdict.p_value !== null && ["p-value of the randomization test", formatNumber(verdict.p_value)],
      [
        "Measured",
        `${describeAge(verdict.decided_at)}, in sweep ${verdict.sweep_id} (${formatTime(verdict.decided_at)})`,
      ],
      ["Fencing tokens", verdict.tokens.join(", ")],
      ["Verdict version", verdict.version],
    ]),
  );
}

export async function renderPairPage({ sender, receiver, sweep }) {
  const pair = await getJson("pair", { sender, receiver, sweep });
  const { verdict } = pair;
  const canRetest = !sweep && !UNTESTABLE_STATUSES.includes(pair.status);
  return [
    createPageHeading(
      [createLoopLink(sender), " → ", createLoopLink(receiver)],
      createPairLink({ sender: receiver, receiver: sender }, "Show the opposite direction"),
      canRetest && createRetestButton("Retest pair", { pairs: [[sender, receiver]] }),
    ),
    createCard(
      "Result",
      createElement(
        "div.controls",
        {},
        createStatusBadge(pair.status),
        verdict && createVerdictBadges(verdict),
      ),
      createElement("p.summary", {}, describePair(pair)),
      verdict && pair.is_open && createNotice("info", "The current sweep is measuring this pair again."),
      pair.reason &&
        pair.status !== "undecided" &&
        createNotice("warning", `A later sweep could not renew this verdict. ${describeReason(pair.reason)}`),
    ),
    verdict?.coupled && createEvidenceCard(pair),
    verdict && createMeasurementsCard(verdict),
  ];
}
