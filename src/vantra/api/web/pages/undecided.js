// The pairs for which a sweep reached no verdict.

import { createCard, createEmptyMessage, createPageHeading } from "../components/elements.js";
import { loadPaginatedList } from "../components/pagination.js";
import { createPairTable } from "../components/pair_table.js";

export async function renderUndecidedPage({ sweep }) {
  const renderItems = (pairs) =>
    pairs.length > 0
      ? createCard("Pairs", createPairTable(pairs))
      : createEmptyMessage("No pair is undecided.");
  return [
    createPageHeading(
      "Undecided pairs",
      "These pairs may or may not be coupled. Remove the cause, then retest them.",
    ),
    await loadPaginatedList("pairs", { status: "undecided", sweep }, renderItems),
  ];
}
