// Navigation, search, the emergency stop and the alerts that appear on every page.

import { describeStopScope } from "../descriptions.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { formatPlural } from "../format.js";
import { watchLiveStatus } from "../live_status.js";
import { buildUrl, openPage } from "../routes.js";
import { endSession, session } from "../session.js";
import { createStopButton } from "./actions.js";
import { createButton, createForm, createNotice } from "./elements.js";

const NAVIGATION_LABELS = {
  couplings: "Couplings",
  resources: "Resources",
  changes: "Changes",
  undecided: "Undecided",
  operations: "Operations",
};
const OPERATIONS_URL = "#/operations";

const navigation = createElement("nav", { "aria-label": "Pages" });

export function markCurrentPage(currentPage) {
  setChildren(
    navigation,
    Object.entries(NAVIGATION_LABELS).map(([page, label]) => {
      const href = page === "operations" ? OPERATIONS_URL : buildUrl(page);
      return createElement("a", { href, "aria-current": page === currentPage && "page" }, label);
    }),
  );
}

function describeSweep(sweep) {
  if (!sweep) return "No sweep yet";
  const { pair_count: pairCount, open_count: openCount } = sweep.progress;
  const hasProgress = sweep.finished_at === null && pairCount > 0;
  const progress = hasProgress ? ` · ${Math.floor((100 * (pairCount - openCount)) / pairCount)}%` : "";
  return `Sweep ${sweep.id} ${sweep.state}${progress}`;
}

function createAlerts({ stops, quarantines, error }) {
  const createAlert = (severity, text) =>
    createNotice(severity, `${text} `, createElement("a", { href: OPERATIONS_URL }, "Details"));
  return [
    error && createNotice("warning", `The displayed status may be stale: ${error.message}. Retrying.`),
    stops?.map(({ stop, is_partial: isPartial }) =>
      createAlert(
        "danger",
        `${isPartial ? "A partial" : "An"} emergency stop is in force on ${describeStopScope(stop)}.`,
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
  const label = "Search loops, owners, resources";
  const input = createElement("input", {
    type: "search",
    name: "query",
    placeholder: label,
    "aria-label": label,
  });
  const form = createForm("search", ({ query }) => openPage("search", { query }), input);
  form.setAttribute("role", "search");
  return form;
}

export function mountHeader() {
  const header = document.getElementById("header");
  const sweepLink = createElement("a.badge.neutral", { href: OPERATIONS_URL }, "Status unknown");
  const { subject, role } = session.identity;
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
    sweepLink,
    createStopButton("Emergency stop", []),
    createButton("Sign out", endSession, { title: `Signed in as ${subject} (${role})` }),
  );
  header.hidden = false;
  watchLiveStatus((state) => {
    if (state.status) patchChildren(sweepLink, describeSweep(state.status.sweep));
    patchChildren(document.getElementById("alerts"), createAlerts(state));
  });
}
