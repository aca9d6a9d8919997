// Pairs with their status, and the reason where a sweep reached no verdict.

import { describeReason } from "../descriptions.js";
import { formatEnumValue } from "../format.js";
import { createBadge, createPairLink, createTable } from "./elements.js";

const STATUS_SEVERITIES = {
  coupled: "info",
  uncoupled: "success",
  uncoupled_at_reduced_amplitude: "warning",
  undecided: "warning",
};

export const createStatusBadge = (status) => createBadge(formatEnumValue(status), STATUS_SEVERITIES[status]);

export function createPairTable(pairs) {
  const rows = pairs.map((pair) => [
    createPairLink(pair),
    createStatusBadge(pair.status),
    pair.reason ? describeReason(pair.reason) : pair.is_open && "Being measured.",
  ]);
  return createTable(["Pair", "Status", "Note"], rows);
}
