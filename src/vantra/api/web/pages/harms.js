// The harmful couplings, ranked by their harm in ordinary operation, and those for which it is unknown.

import { getJson } from "../api.js";
import { loadChangeNotice, loadCoverageNotice } from "../components/coverage.js";
import { createHarmDiagnosisButton } from "../components/diagnosis.js";
import {
  createCard,
  createEmptyMessage,
  createLink,
  createPageHeading,
  createPairLink,
  createTable,
} from "../components/elements.js";
import { handleFilterError } from "../components/errors.js";
import {
  UNMEASURED_REASONS,
  createHarmTable,
  createIncompleteCountNotice,
  createLoopFilter,
  createUnmeasuredNotice,
} from "../components/harms.js";
import { loadPaginatedList } from "../components/pagination.js";
import { capitalizeText } from "../format.js";
import { watchSweepBoundaries } from "../live_status.js";
import { reloadPage } from "../routes.js";

async function loadRanking(loop) {
  const renderItems = (harms) =>
    harms.length > 0
      ? createCard("Diagnosed channels", createHarmTable(harms))
      : createEmptyMessage("No harm in ordinary operation is measured for this selection.");
  const [{ unmeasured_counts: counts, incomplete_count: incompleteCount }, list] = await Promise.all([
    getJson("harms", { loop, limit: 1 }),
    loadPaginatedList("harms", { loop }, renderItems),
  ]);
  return [
    createIncompleteCountNotice(incompleteCount, "the harm may be larger than measured, or unknown"),
    createUnmeasuredNotice("The harm is unknown", counts, loop),
    list,
  ];
}

function loadUnmeasuredPairs(loop) {
  const createRow = (pair) => [createPairLink(pair), capitalizeText(UNMEASURED_REASONS[pair.reason])];
  const renderItems = (pairs) =>
    pairs.length > 0
      ? createCard("Harmful couplings of unknown harm", createTable(["Pair", "State"], pairs.map(createRow)))
      : createEmptyMessage("No harmful coupling in this selection has an unknown harm.");
  return loadPaginatedList("harms/unmeasured", { loop }, renderItems);
}

export async function renderHarmsPage(parameters, signal) {
  const { loop, show } = parameters;
  watchSweepBoundaries(reloadPage, signal);
  return [
    createPageHeading(
      "Harm in ordinary operation",
      show === "unmeasured"
        ? createLink("harms", { loop }, "Show the measured harms")
        : "The senders' recent trials, looked up in their measured curves. Ranked by mean harm relative to the tolerance. " +
            "An unmeasured trial counts as one at the tolerance.",
      createLoopFilter(parameters),
      createHarmDiagnosisButton(parameters.loop),
    ),
    await loadCoverageNotice({ loop }, await loadChangeNotice(["harms"], { loop }, signal)),
    await (show === "unmeasured" ? loadUnmeasuredPairs(loop) : loadRanking(loop)).catch(handleFilterError),
  ];
}
