// The diagnosed couplings, ranked by their harm in ordinary operation.

import { createDiagnosisButton, createHarmTable } from "../components/diagnosis.js";
import { createCard, createEmptyMessage, createPageHeading } from "../components/elements.js";
import { loadPaginatedList } from "../components/pagination.js";

export async function renderHarmsPage({ loop }) {
  const renderItems = (harms) =>
    harms.length > 0
      ? createCard("Diagnosed channels", createHarmTable(harms))
      : createEmptyMessage("No sender with a diagnosis has reported its trials yet.");
  return [
    createPageHeading(
      "Harm in ordinary operation",
      "The senders' recent trials, looked up in their measured curves. Ranked by mean harm relative to the tolerance.",
      createDiagnosisButton("Diagnose harmful couplings", { is_incremental: true }),
    ),
    await loadPaginatedList("harms", { loop }, renderItems),
  ];
}
