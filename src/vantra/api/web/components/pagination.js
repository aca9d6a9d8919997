// Displays one page of a list at a time, which bounds the document's size for any fleet.

import { getJson } from "../api.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { getIntegerParameter, reloadPage, replaceParameters } from "../routes.js";
import { createButton, createErrorMessage } from "./elements.js";

const PAGE_SIZE = 20;
const MAX_ITEMS_PER_REQUEST = 1000;
// Opening a link loads all pages up to its own.
const MAX_LINKED_PAGE_NUMBER = 500;

/** Extend `list` to `itemCount` items of one snapshot, or to all. An empty object starts a list. */
export async function loadItems(path, parameters, itemCount, list = {}) {
  list.items ??= [];
  while (list.items.length < itemCount && list.next_cursor !== null) {
    const limit = Math.min(MAX_ITEMS_PER_REQUEST, itemCount - list.items.length);
    const page = await getJson(path, { ...parameters, limit, cursor: list.next_cursor });
    Object.assign(list, page, { items: [...list.items, ...page.items] });
  }
  return list;
}

const getPageNumber = (parameterName) => Math.max(1, getIntegerParameter(parameterName));

/** The URL keeps the page number in `parameterName`. */
function createPaginator(list, extendList, renderItems, parameterName) {
  const content = createElement("div");
  const errorContainer = createElement("div");
  const position = createElement("span.muted", { role: "status" });
  const previousButton = createButton("Previous", () => selectPage(pageNumber - 1));
  const nextButton = createButton("Next", () => selectPage(pageNumber + 1));
  let pageNumber = getPageNumber(parameterName);
  let isLoading = false;

  function renderPage() {
    pageNumber = Math.min(pageNumber, Math.ceil(list.items.length / PAGE_SIZE) || 1);
    const offset = (pageNumber - 1) * PAGE_SIZE;
    const items = list.items.slice(offset, offset + PAGE_SIZE);
    const total = list.total_count === null ? "" : ` of ${formatCount(list.total_count)}`;
    position.textContent = `${formatCount(offset + 1)}–${formatCount(offset + items.length)}${total}`;
    previousButton.disabled = pageNumber === 1;
    nextButton.disabled = !list.next_cursor && offset + PAGE_SIZE >= list.items.length;
    setChildren(content, renderItems(items, offset));
    setChildren(errorContainer);
  }

  async function selectPage(number) {
    if (isLoading) return;
    isLoading = true;
    try {
      await extendList(number * PAGE_SIZE);
    } catch (error) {
      return setChildren(errorContainer, createErrorMessage(error), createButton("Reload", reloadPage));
    } finally {
      isLoading = false;
    }
    if (!content.isConnected) return;
    pageNumber = number;
    replaceParameters({ [parameterName]: number > 1 ? number : null });
    renderPage();
    if (content.getBoundingClientRect().top < 0) content.scrollIntoView();
  }

  renderPage();
  const controls = createElement("div.pagination", {}, position, previousButton, nextButton);
  return createElement(
    "div",
    {},
    content,
    errorContainer,
    !(previousButton.disabled && nextButton.disabled) && controls,
  );
}

/** `list` receives the displayed snapshot, which `loadItems` can extend. */
export async function loadPaginatedList(path, parameters, renderItems, parameterName = "page", list = {}) {
  const extendList = (itemCount) => loadItems(path, parameters, itemCount, list);
  await extendList(Math.min(getPageNumber(parameterName), MAX_LINKED_PAGE_NUMBER) * PAGE_SIZE);
  return createPaginator(list, extendList, renderItems, parameterName);
}

export const createPaginatedList = (items, renderItems, parameterName = "page") =>
  createPaginator({ items, total_count: items.length }, () => {}, renderItems, parameterName);
