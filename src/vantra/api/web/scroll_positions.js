// Restores scroll positions after Back and reload. The browser cannot, because pages render later.

history.scrollRestoration = "manual";

let displayedEntryKey = null;

const listScrollContainers = () => [document.scrollingElement, ...document.querySelectorAll(".scrollable")];

export function saveScrollPositions() {
  const positions = listScrollContainers().map((element) => [element.scrollLeft, element.scrollTop]);
  if (displayedEntryKey) sessionStorage.setItem(displayedEntryKey, JSON.stringify(positions));
}

/** Scroll as saved for the current history entry, or to the top for a new one. */
export function restoreScrollPositions() {
  if (!history.state) history.replaceState(`vantra.scroll.${crypto.randomUUID()}`, "");
  displayedEntryKey = history.state;
  const positions = JSON.parse(sessionStorage.getItem(displayedEntryKey)) ?? [];
  listScrollContainers().forEach((element, index) => element.scrollTo(...(positions[index] ?? [0, 0])));
}
