// Navigation, search, the emergency stop and the alerts that appear on every page.

import { computeSweepProgress, describeStopScope, describeSweepState } from "../descriptions.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { formatPlural } from "../format.js";
import { watchLiveStatus } from "../live_status.js";
import { buildUrl, openPage } from "../routes.js";
import { endSession, session } from "../session.js";
import { createButton, createForm, createNotice } from "./elements.js";
import { createStopButton } from "./stop_dialog.js";

const NAVIGATION_LABELS = {
  couplings: "Couplings",
  harms: "Harms",
  limits: "Limits",
  costs: "Costs",
  resources: "Resources",
  changes: "Changes",
  undecided: "Undecided",
  operations: "Operations",
};
const OPERATIONS_URL = "#/operations";
const SEARCH_LABEL = "Search loops, owners, resources";

const navigation = createElement("nav", { "aria-label": "Pages" });
const searchInput = createElement("input", {
  type: "search",
  name: "query",
  placeholder: "Loop, owner or resource",
  "aria-label": SEARCH_LABEL,
});

export function updateHeader(currentPage, { query }) {
  if (currentPage === "search") searchInput.value = query ?? "";
  setChildren(
    navigation,
    Object.entries(NAVIGATION_LABELS).map(([page, label]) =>
      createElement("a", { href: buildUrl(page), "aria-current": page === currentPage && "page" }, label),
    ),
  );
}

function describeSweep(sweep) {
  if (!sweep) return "No sweep yet";
  const percent = Math.floor(100 * computeSweepProgress(sweep));
  return `${sweep.diagnosis ? "Diagnosis" : "Sweep"} ${sweep.id} ${describeSweepState(sweep)}${percent < 100 ? ` · ${percent}% ${sweep.diagnosis ? "complete" : "decided"}` : ""}`;
}

function createAlerts({ stops, quarantines, error }) {
  const createAlert = (severity, text) =>
    createNotice(severity, `${text} `, createElement("a", { href: OPERATIONS_URL }, "Details"));
  return [
    error && createNotice("warning", `The displayed status may be stale: ${error.message}. Retrying.`),
    stops?.map(({ stop, is_partial: isPartial, unknown_resources: unknownResources }) =>
      createAlert(
        "danger",
        `${isPartial ? "A partial" : "An"} emergency stop is in force on ${describeStopScope(stop, unknownResources)}.`,
      ),
    ),
    quarantines?.length > 0 &&
      createAlert(
        "warning",
        `${formatPlural(quarantines.length, "quarantined loop")} may still have a push in force.`,
      ),
  ];
}

function createSearchForm() {
  const form = createForm("search", ({ query }) => openPage("search", { query }), searchInput);
  form.setAttribute("role", "search");
  return form;
}

export function mountHeader() {
  const header = document.getElementById("header");
  const sweepLink = createElement("a.badge.neutral", { href: OPERATIONS_URL }, "Status unknown");
  const { subject, role, owner } = session.identity;
  setChildren(
    header,
    createElement(
      "a.brand",
      { href: "#/couplings" },
      createElement("img", { src: "static/icon.svg", alt: "" }),
      "Vantra",
    ),
    navigation,
    createSearchForm(),
    owner && createElement("span.badge.neutral", { title: "Only the pairs of these loops are shown" }, `Loops of ${owner}`),
    sweepLink,
    createStopButton("Emergency stop", []),
    createButton("Sign out", endSession, { title: `Signed in as ${subject} (${role})` }),
  );
  header.hidden = false;
  watchLiveStatus((state) => {
    const sweep = state.status?.sweep;
    if (state.status) patchChildren(sweepLink, describeSweep(sweep));
    sweepLink.href = sweep?.diagnosis && sweep.finished_at !== null ? buildUrl("limits") : OPERATIONS_URL;
    patchChildren(document.getElementById("alerts"), createAlerts(state));
  });
}
