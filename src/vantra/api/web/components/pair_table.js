// Pairs with their status, and the reason where a sweep reached no verdict.

import { createAge, describePath } from "../descriptions.js";
import { formatEnumValue } from "../format.js";
import { session } from "../session.js";
import { createBadge, createPairLink, createTable } from "./elements.js";

const STATUS_SEVERITIES = {
  uncoupled: "success",
  uncoupled_at_reduced_amplitude: "warning",
  undecided: "warning",
};

/** A verdict that a later sweep could not renew is shown as undecided. */
export function createStatusBadge({ status, reason, is_outdated: isOutdated }) {
  if (reason && status !== "undecided") {
    return [createBadge("Undecided", "warning"), " ", createBadge(`Earlier: ${status.replaceAll("_", " ")}`)];
  }
  if (isOutdated) return [createBadge(formatEnumValue(status)), " ", createBadge("Out of date", "warning")];
  return createBadge(formatEnumValue(status), STATUS_SEVERITIES[status]);
}

export function createPairTable(pairs) {
  const rows = pairs.map((pair) => [
    createPairLink(pair),
    createStatusBadge(pair),
    pair.decided_at === null ? "" : createAge(pair.decided_at),
    [
      pair.unheld_loops.length > 0 && `Coupled${describePath(pair)}. `,
      pair.reason ? session.reasons[pair.reason].cause : pair.is_open && "Being measured.",
    ],
  ]);
  return createTable(["Pair", "Status", "Measured", "Note"], rows);
}
