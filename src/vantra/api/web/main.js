// Entry point: authenticates, then renders the page that the URL fragment names.

import { ApiError, getJson } from "./api.js";
import { createNotice } from "./components/elements.js";
import { createOutageNotice, renderErrorPage } from "./components/errors.js";
import { mountHeader, updateHeader } from "./components/header.js";
import { loadArchiveNotice } from "./components/sweep_selector.js";
import { updateAges } from "./descriptions.js";
import { createElement, setChildren } from "./dom.js";
import { pollLiveStatus, refreshLiveStatus, watchLiveStatus, watchRecovery } from "./live_status.js";
import { renderChangesPage } from "./pages/changes.js";
import { renderCostsPage } from "./pages/costs.js";
import { renderCouplingsPage } from "./pages/couplings.js";
import { renderHarmsPage } from "./pages/harms.js";
import { renderLimitsPage } from "./pages/limits.js";
import { renderLoopPage } from "./pages/loop.js";
import { renderOperationsPage } from "./pages/operations.js";
import { renderPairPage } from "./pages/pair.js";
import { renderResourcePage, renderResourcesPage } from "./pages/resources.js";
import { renderSearchPage } from "./pages/search.js";
import { renderSignInPage } from "./pages/sign_in.js";
import { renderUndecidedPage } from "./pages/undecided.js";
import { parseRoute, reloadPage } from "./routes.js";
import { restoreScrollPositions, saveScrollPositions } from "./scroll_positions.js";
import {
  consumeFragmentCredential,
  deleteCredential,
  getCredential,
  requestSharedCredential,
  session,
} from "./session.js";

// Each renderer takes the URL's parameters and a signal that aborts when the user leaves the page.
const PAGE_RENDERERS = new Map([
  ["changes", renderChangesPage],
  ["costs", renderCostsPage],
  ["couplings", renderCouplingsPage],
  ["harms", renderHarmsPage],
  ["limits", renderLimitsPage],
  ["loop", renderLoopPage],
  ["operations", renderOperationsPage],
  ["pair", renderPairPage],
  ["resource", renderResourcePage],
  ["resources", renderResourcesPage],
  ["search", renderSearchPage],
  ["undecided", renderUndecidedPage],
]);
const REQUIRED_PARAMETERS = { loop: ["id"], pair: ["sender", "receiver"], resource: ["id"] };

const main = document.getElementById("main");
const outageContainer = createElement("div.stack");
let pageController = new AbortController();
let displayedPage = null;

function showContent(content, keepsFocus = false) {
  const focusedId = main.contains(document.activeElement) ? document.activeElement.id : "";
  setChildren(main, content);
  main.removeAttribute("aria-busy");
  document.title = `${main.querySelector("h1").textContent} · Vantra`;
  if (keepsFocus && !focusedId) return;
  (document.getElementById(focusedId) ?? main.querySelector("[autofocus]") ?? main).focus({
    preventScroll: true,
  });
}

async function renderPage(page, parameters, signal) {
  if (!PAGE_RENDERERS.has(page)) throw new ApiError(404, `there is no page named "${page}"`);
  const missingName = REQUIRED_PARAMETERS[page]?.find((name) => !parameters[name]);
  if (missingName) throw new ApiError(400, `the link has no ${missingName}`);
  return [await loadArchiveNotice(parameters.sweep), await PAGE_RENDERERS.get(page)(parameters, signal)];
}

async function renderCurrentPage(isRefresh = false) {
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  const { page, parameters } = parseRoute();
  updateHeader(page, parameters);
  main.setAttribute("aria-busy", "true");
  let error = null;
  const content = await renderPage(page, parameters, signal).catch((reason) =>
    renderErrorPage((error = reason)),
  );
  if (signal.aborted) return;
  if (error?.isOutage) watchRecovery(reloadPage, signal);
  if (error?.isOutage && page === displayedPage) {
    setChildren(
      outageContainer,
      createOutageNotice(error),
      createNotice("neutral", "Below is the last result that loaded."),
    );
    main.prepend(outageContainer);
    main.removeAttribute("aria-busy");
    return outageContainer.scrollIntoView();
  }
  saveScrollPositions();
  showContent(content, isRefresh);
  restoreScrollPositions();
  displayedPage = error ? null : page;
}

async function authenticateUser() {
  const identity = await getJson("identity");
  if (!["reader", "operator"].includes(identity.role)) {
    throw new ApiError(
      403,
      `the credential has the role ${identity.role}; the map requires reader or operator`,
    );
  }
  [session.peerUrls, session.reasons] = await Promise.all([getJson("peers"), getJson("reasons")]);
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
  watchLiveStatus(updateAges);
  await renderCurrentPage();
}

// The event of `reloadPage` has no URL.
addEventListener("hashchange", ({ newURL }) => {
  if (consumeFragmentCredential()) location.reload();
  else if (session.identity) renderCurrentPage(!newURL);
});
addEventListener("pagehide", () => session.identity && saveScrollPositions());
session.addEventListener("shared", startSession);
// There is no reload, so that an open dialog can report that its action failed.
session.addEventListener("rejected", ({ detail: error }) => {
  session.identity = null;
  pageController.abort();
  for (const id of ["header", "alerts"]) document.getElementById(id).hidden = true;
  showContent(renderSignInPage(() => location.reload(), error));
});
consumeFragmentCredential();
if (!getCredential()) requestSharedCredential();
startSession();
