// Displays one page of a list at a time, which bounds the document's size for any fleet.

import { getJson } from "../api.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { reloadPage } from "../routes.js";
import { createButton, createErrorMessage } from "./elements.js";

const PAGE_SIZE = 20;

/** `loadPage(cursor)` returns the API's page structure. */
function createPaginator(firstPage, loadPage, renderItems) {
  const pages = [firstPage];
  let pageIndex = 0;
  const content = createElement("div");
  const errorContainer = createElement("div");
  const position = createElement("span.muted", { role: "status" });
  const previousButton = createButton("Previous", () => selectPage(pageIndex - 1));
  const nextButton = createButton("Next", () => selectPage(pageIndex + 1));

  function renderPage() {
    const { items, next_cursor: nextCursor, total_count: totalCount } = pages[pageIndex];
    const offset = pages.slice(0, pageIndex).reduce((sum, page) => sum + page.items.length, 0);
    const range = `${formatCount(offset + 1)}–${formatCount(offset + items.length)}`;
    const total = totalCount === null ? "" : ` of ${formatCount(totalCount)}`;
    position.textContent = items.length > 0 ? range + total : "No further entries";
    previousButton.disabled = pageIndex === 0;
    nextButton.disabled = !nextCursor;
    setChildren(content, (items.length > 0 || pageIndex === 0) && renderItems(items, offset));
    setChildren(errorContainer);
  }

  async function selectPage(index) {
    try {
      pages[index] ??= await loadPage(pages[index - 1].next_cursor);
    } catch (error) {
      return setChildren(errorContainer, createErrorMessage(error), createButton("Reload", reloadPage));
    }
    pageIndex = index;
    renderPage();
    if (content.getBoundingClientRect().top < 0) content.scrollIntoView();
  }

  renderPage();
  const controls = createElement("div.pagination", {}, position, previousButton, nextButton);
  return createElement("div", {}, content, errorContainer, firstPage.next_cursor && controls);
}

export async function loadPaginatedList(path, parameters, renderItems) {
  async function loadPage(cursor) {
    const page = await getJson(path, { ...parameters, limit: PAGE_SIZE, cursor });
    // A filtered scan may return an empty page before its end.
    return page.items.length === 0 && page.next_cursor ? loadPage(page.next_cursor) : page;
  }
  return createPaginator(await loadPage(null), loadPage, renderItems);
}

export function createPaginatedList(items, renderItems) {
  const slicePage = (offset) => ({
    items: items.slice(offset, offset + PAGE_SIZE),
    total_count: items.length,
    next_cursor: offset + PAGE_SIZE < items.length ? offset + PAGE_SIZE : null,
  });
  return createPaginator(slicePage(0), slicePage, renderItems);
}
