// Polls the cluster's state once for all views that display it.

import { getJson } from "./api.js";
import { session } from "./session.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
const POLL_TIMEOUT_MILLISECONDS = 10_000;
const PATHS = ["status", "stops", "quarantines"];

/** A field is null until it is loaded. After a failure it keeps its last value, and `error` is set. */
export const liveStatus = { status: null, stops: null, quarantines: null, error: null };

const events = new EventTarget();
let startedRefreshCount = 0;
let appliedRefreshIndex = 0;

export async function refreshLiveStatus() {
  const refreshIndex = ++startedRefreshCount;
  // A node without quorum still lists its stops, so each request may fail independently.
  const results = await Promise.allSettled(PATHS.map((path) => getJson(path, {}, POLL_TIMEOUT_MILLISECONDS)));
  if (refreshIndex < appliedRefreshIndex) return;
  appliedRefreshIndex = refreshIndex;
  results.forEach((result, index) => {
    if (result.status === "fulfilled") liveStatus[PATHS[index]] = result.value;
  });
  liveStatus.error = results.find((result) => result.status === "rejected")?.reason ?? null;
  events.dispatchEvent(new Event("change"));
}

export async function pollLiveStatus() {
  while (session.identity) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
    if (!document.hidden) await refreshLiveStatus();
  }
}

/** Call `listener` now and after each refresh, until `signal` aborts. */
export function watchLiveStatus(listener, signal) {
  listener(liveStatus);
  events.addEventListener("change", () => listener(liveStatus), { signal });
}

/** Call `listener` after each later refresh that succeeds. */
export const watchRecovery = (listener, signal) =>
  events.addEventListener("change", () => liveStatus.error || listener(), { signal });

function watchSweep(selectFields, listener, signal) {
  const encodeFields = () =>
    JSON.stringify(liveStatus.status?.sweep ? selectFields(liveStatus.status.sweep) : null);
  let previousFields = encodeFields();
  watchLiveStatus(() => {
    if (encodeFields() === previousFields) return;
    previousFields = encodeFields();
    listener();
  }, signal);
}

/** Call `listener` when a sweep starts or ends. */
export const watchSweepBoundaries = (listener, signal) =>
  watchSweep((sweep) => [sweep.id, sweep.finished_at], listener, signal);

/** Like `watchSweepBoundaries`, and also when the sweep finishes or reopens pairs. */
export const watchMapChanges = (listener, signal) =>
  watchSweep(
    (sweep) => [sweep.id, sweep.finished_at, !sweep.diagnosis && sweep.progress.open_count],
    listener,
    signal,
  );
