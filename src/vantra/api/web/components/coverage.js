// Notices of what a page omits, so that an unmeasured pair is not mistaken for an uncoupled one.

import { getJson } from "../api.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { formatCount, formatPlural } from "../format.js";
import { liveStatus, watchLiveStatus, watchMapChanges } from "../live_status.js";
import { reloadPage } from "../routes.js";
import { createButton, createLink, createNotice, joinNodes } from "./elements.js";
import { loadFindingNotices } from "./findings.js";

// A page waits this long for the count. On a large fleet, the notice appears later.
const COUNT_WAIT_MILLISECONDS = 500;
const CHANGE_CHECK_MILLISECONDS = 10_000;
// These fields change although the result is the same.
const VOLATILE_FIELDS = new Set(["revision", "next_cursor", "updated_at"]);

const offerReload = (container) =>
  patchChildren(container, createNotice("info", "The map has changed. ", createButton("Refresh list", reloadPage)));

/** Return a notice that appears once a response of `paths` changes. Await it before the page's own requests. */
export async function loadChangeNotice(paths, parameters, signal) {
  const container = createElement("div.map-notices");
  const encodeResponses = () =>
    Promise.all(paths.map((path) => getJson(path, parameters))).then(
      (responses) => JSON.stringify(responses, (name, value) => (VOLATILE_FIELDS.has(name) ? undefined : value)),
      () => null, // The page or the header reports the error.
    );
  const initialText = await encodeResponses();
  let checkTime = performance.now() + CHANGE_CHECK_MILLISECONDS;
  watchLiveStatus(async () => {
    if (performance.now() < checkTime) return;
    checkTime = Infinity;
    const text = await encodeResponses();
    if (text === null || text === initialText) checkTime = performance.now() + CHANGE_CHECK_MILLISECONDS;
    else offerReload(container);
  }, signal);
  return container;
}

function createCoverageNotice(coverage, { loop, resource }) {
  const cancelledCount = coverage.undecided_reasons.sweep_cancelled ?? 0;
  const undecidedCount = coverage.undecided_count - cancelledCount;
  const outdatedCount = coverage.outdated_count ?? 0;
  const missingCount =
    coverage.open_count + coverage.undecided_count + coverage.not_measured_count + outdatedCount;
  const details = [
    coverage.open_count > 0 && `${formatCount(coverage.open_count)} being measured`,
    coverage.not_measured_count > 0 &&
      `${formatCount(coverage.not_measured_count)} not measured by any sweep`,
    outdatedCount > 0 && `${formatCount(outdatedCount)} from before a fleet change`,
    cancelledCount > 0 &&
      createLink(
        "undecided",
        { loop, resource, reason: "sweep_cancelled" },
        `${formatCount(cancelledCount)} not measured because a sweep was cancelled`,
      ),
    undecidedCount > 0 &&
      createLink("undecided", { loop, resource }, `${formatCount(undecidedCount)} undecided`),
  ];
  return (
    missingCount > 0 &&
    createNotice(
      "warning",
      `No current verdict for ${formatCount(missingCount)} of ${formatPlural(coverage.pair_count, "pair")}: `,
      joinNodes(details),
      ".",
      liveStatus.status?.sweep === null && [
        " An operator can start the first sweep under ",
        createLink("operations", {}, "Operations"),
        ".",
      ],
    )
  );
}

/** `selection` has `sweep`, `loop` and `resource`, all optional. A page is a snapshot, so it offers a reload. */
export async function loadMapNotices(selection, signal) {
  const updateNotice = createElement("div");
  if (!selection.sweep) watchMapChanges(() => offerReload(updateNotice), signal);
  const { sweep, loop, resource } = selection;
  return Promise.all([loadCoverageNotice(selection, updateNotice), !sweep && loadFindingNotices({ loop, resource })]);
}

export async function loadCoverageNotice(selection, updateNotice) {
  const coverageNotice = createElement(
    "div",
    {},
    createNotice("neutral", "Counting the pairs without a verdict…"),
  );
  const counting = getJson("coverage", selection)
    .then(
      (coverage) => createCoverageNotice(coverage, selection),
      // The page itself reports an invalid selection.
      (error) =>
        !error.isInvalidInput &&
        createNotice("warning", `The count of pairs without a verdict is unknown: ${error.message}.`),
    )
    .then((notice) => setChildren(coverageNotice, notice));
  await Promise.race([counting, new Promise((resolve) => setTimeout(resolve, COUNT_WAIT_MILLISECONDS))]);
  return createElement("div.stack.map-notices", {}, updateNotice, coverageNotice);
}
