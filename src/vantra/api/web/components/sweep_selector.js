// Selection of an earlier sweep's map.

import { ApiError, getJson } from "../api.js";
import { describeSweepKind } from "../descriptions.js";
import { formatTime } from "../format.js";
import { parseRoute, updateParameters } from "../routes.js";
import { createLink, createNotice, createSelectField } from "./elements.js";

/** Return the sweeps that have a map, newest first. */
export async function loadSweeps() {
  const sweeps = (await getJson("sweeps")).filter((sweep) => !sweep.is_side_diagnosis);
  return sweeps.sort((first, second) => second.id - first.id);
}

export const hasArchivedMap = (sweep) => sweep.finished_at !== null;

export function formatSweepOption(sweep) {
  const details = [
    formatTime(sweep.finished_at),
    sweep.kind !== "full" && describeSweepKind(sweep),
    sweep.state === "cancelled" && "cancelled",
    sweep.outcome === "unfinished" && "unfinished",
  ];
  return [sweep.id, `Sweep ${sweep.id} (${details.filter(Boolean).join(", ")})`];
}

export function createMapSelector(sweeps, selectedId) {
  const options = [["", "Current map"], ...sweeps.filter(hasArchivedMap).map(formatSweepOption)];
  return createSelectField("Map", "map-selector", options, selectedId, (sweep) =>
    updateParameters({ sweep, since: null }),
  );
}

export async function loadArchiveNotice(sweepId) {
  if (!sweepId) return null;
  const sweep = (await loadSweeps()).find(({ id }) => String(id) === sweepId);
  if (!sweep) throw new ApiError(404, `sweep ${sweepId} does not exist, or its map is no longer retained`);
  const { page, parameters } = parseRoute();
  const link = createLink(page, { ...parameters, sweep: null }, "Show the current map");
  const text = hasArchivedMap(sweep)
    ? `This is the archived map of sweep ${sweepId}. `
    : `Sweep ${sweepId} has not finished, so its map is still changing. `;
  return createNotice("info", text, link);
}
