// Entry point: authenticates, then renders the page that the URL fragment names.

import { ApiError, getJson } from "./api.js";
import { createButton, createErrorMessage, createPageHeading } from "./components/elements.js";
import { markCurrentPage, mountHeader } from "./components/header.js";
import { createArchiveNotice } from "./components/sweep_selector.js";
import { createElement, setChildren } from "./dom.js";
import { pollLiveStatus, refreshLiveStatus } from "./live_status.js";
import { renderChangesPage } from "./pages/changes.js";
import { renderCouplingsPage } from "./pages/couplings.js";
import { renderLoopPage } from "./pages/loop.js";
import { renderOperationsPage } from "./pages/operations.js";
import { renderPairPage } from "./pages/pair.js";
import { renderResourcePage, renderResourcesPage } from "./pages/resources.js";
import { renderSearchPage } from "./pages/search.js";
import { renderSignInPage } from "./pages/sign_in.js";
import { renderUndecidedPage } from "./pages/undecided.js";
import { parseRoute, reloadPage } from "./routes.js";
import { consumeFragmentCredential, deleteCredential, getCredential, session } from "./session.js";

// Each renderer takes the URL's parameters and a signal that aborts when the user leaves the page.
const PAGE_RENDERERS = new Map([
  ["changes", renderChangesPage],
  ["couplings", renderCouplingsPage],
  ["loop", renderLoopPage],
  ["operations", renderOperationsPage],
  ["pair", renderPairPage],
  ["resource", renderResourcePage],
  ["resources", renderResourcesPage],
  ["search", renderSearchPage],
  ["undecided", renderUndecidedPage],
]);

const main = document.getElementById("main");
let pageController = new AbortController();

function showContent(content) {
  const focusedId = main.contains(document.activeElement) ? document.activeElement.id : "";
  setChildren(main, content);
  main.removeAttribute("aria-busy");
  document.title = `${main.querySelector("h1").textContent} · Vantra`;
  (document.getElementById(focusedId) ?? main.querySelector("[autofocus]") ?? main).focus();
  scrollTo(0, 0);
}

async function renderCurrentPage() {
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  const { page, parameters } = parseRoute();
  markCurrentPage(page);
  main.setAttribute("aria-busy", "true");
  let content;
  try {
    if (!PAGE_RENDERERS.has(page)) throw new Error(`there is no page named "${page}"`);
    content = await PAGE_RENDERERS.get(page)(parameters, signal);
  } catch (error) {
    content = [
      createPageHeading("Cannot show this page"),
      createErrorMessage(error),
      createElement("p", {}, createButton("Retry", reloadPage)),
    ];
  }
  if (!signal.aborted) showContent([createArchiveNotice(parameters.sweep), content]);
}

async function authenticateUser() {
  const identity = await getJson("identity");
  if (!["reader", "operator"].includes(identity.role)) {
    throw new ApiError(
      403,
      `the credential has the role ${identity.role}; the map requires reader or operator`,
    );
  }
  session.identity = identity;
}

async function startSession() {
  if (!getCredential()) return showContent(renderSignInPage(startSession));
  try {
    await authenticateUser();
  } catch (error) {
    if (error.status === 401 || error.status === 403) deleteCredential();
    return showContent(renderSignInPage(startSession, error));
  }
  // The header holds the emergency stop, so it is mounted before any request that requires a quorum.
  mountHeader();
  setChildren(main, createElement("p.muted", {}, "Loading…"));
  await refreshLiveStatus();
  pollLiveStatus();
  await renderCurrentPage();
}

addEventListener("hashchange", () => {
  if (consumeFragmentCredential()) location.reload();
  else if (session.identity) renderCurrentPage();
});
consumeFragmentCredential();
startSession();
