// Loops and resources that match a query. The node searches, so the browser never loads the fleet.

import { getJson } from "../api.js";
import {
  createCard,
  createEmptyMessage,
  createLink,
  createLoopLink,
  createPageHeading,
  createResourceLinks,
  createTable,
} from "../components/elements.js";
import { createPaginatedList } from "../components/pagination.js";
import { createElement } from "../dom.js";
import { formatCount, formatPlural } from "../format.js";
import { createResourceTable } from "./resources.js";

const RESULT_LIMIT = 200;

function createLoopTable(loops) {
  const rows = loops.map(({ id, kind, owner, resources }) => [
    createLoopLink(id),
    kind,
    owner && createLink("couplings", { owner }, owner),
    createResourceLinks(resources),
  ]);
  return createTable(["Loop", "Kind", "Owner", "Resources"], rows);
}

function createResultsCard(title, items, matchCount, renderItems) {
  const limitMessage = `Only the first ${items.length} of ${formatCount(matchCount)} matches are listed. Use a longer query.`;
  return (
    matchCount > 0 &&
    createCard(
      title,
      matchCount > items.length && createElement("p.muted", {}, limitMessage),
      createPaginatedList(items, renderItems, `${title.toLowerCase()}_page`),
    )
  );
}

export async function renderSearchPage({ query }) {
  const hint = createEmptyMessage("Search for part of a loop id, an owner or a resource id.");
  if (!query) return [createPageHeading("Search"), hint];
  const {
    loops,
    resources,
    loop_count: loopCount,
    resource_count: resourceCount,
  } = await getJson("search", { query, limit: RESULT_LIMIT });
  return [
    createPageHeading(
      `Search: ${query}`,
      `${formatPlural(loopCount, "loop")} and ${formatPlural(resourceCount, "resource")} match.`,
    ),
    createResultsCard("Resources", resources, resourceCount, createResourceTable),
    createResultsCard("Loops", loops, loopCount, createLoopTable),
    loopCount + resourceCount === 0 && hint,
  ];
}
