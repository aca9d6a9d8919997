// Estimates of pairs without a verdict.

import { describePush, formatEffectSize, formatEstimate } from "../descriptions.js";
import { createElement } from "../dom.js";
import { capitalizeText, formatEnumValue } from "../format.js";
import { createEffectBadge } from "./coupling_list.js";
import { createBadge, createCard, createNotice, createPairLink, createTable } from "./elements.js";
import { createPaginatedList, loadItems, loadPaginatedList } from "./pagination.js";

const UNCONFIRMED_TEXT = "No randomized push has confirmed it, so this is no verdict.";

export function createEstimateNotice(estimate) {
  const push = describePush(estimate.push_values, estimate.neutral_values);
  const text = `Estimate so far, when ${estimate.sender} ${push}: ${estimate.channel} ${formatEstimate(estimate)}.`;
  return estimate.is_suspect
    ? createNotice("warning", `This pair looks coupled. ${text} ${UNCONFIRMED_TEXT}`)
    : createNotice("neutral", `${text} This is no verdict.`);
}

/** The estimate is of one push, which may help although another one harms. */
function createImpact({ earlier_harm: harm, ...suspect }) {
  return [
    harm && [createBadge(`Harmful in sweep ${harm.sweep_id}: ${harm.channel} ${formatEffectSize(harm)}`, "danger"), " This push: "],
    createEffectBadge(suspect),
  ];
}

function createSuspectsCard(suspects) {
  const rows = suspects.map((suspect) => [
    createPairLink(suspect),
    createBadge(
      `No verdict: ${suspect.reason ? formatEnumValue(suspect.reason).toLowerCase() : "being measured"}`,
    ),
    suspect.channel,
    formatEstimate(suspect),
    createImpact(suspect),
    capitalizeText(describePush(suspect.push_values, suspect.neutral_values)),
  ]);
  return (
    rows.length > 0 &&
    createCard(
      "Pairs that look coupled",
      createElement(
        "p.muted",
        {},
        "The readings of each show a response, but no randomized push has confirmed it. Retest these first.",
      ),
      createTable(["Pair", "Status", "Channel", "Estimate ± standard error", "Impact", "Push"], rows),
    )
  );
}

/** `selection` has `loop` and `resource`, both optional. The API does not filter by `reason`. */
export async function loadSuspects(selection, reason) {
  if (!reason) return loadPaginatedList("suspects", selection, createSuspectsCard, "suspects");
  const { items } = await loadItems("suspects", selection, Infinity);
  const suspects = items.filter((suspect) => suspect.reason === reason);
  return createPaginatedList(suspects, createSuspectsCard, "suspects");
}
