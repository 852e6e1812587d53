// Tracks the loads that the page needs to be current, so that it can say when it is not.

import { coalesceCalls } from "../scheduling.js";
import { requestRender } from "./store.js";

/** Longer than a failed load and its first retry take. */
const WARNING_DELAY_MS = 4000;

/** @type {Map<unknown, {timer: number, isOverdue: boolean}>} */
const pendingLoads = new Map();

/** Whether a load has failed or has had no answer for `WARNING_DELAY_MS`. */
export function isPageOutdated() {
  return [...pendingLoads.values()].some((load) => load.isOverdue);
}

/**
 * Keeps the start time of a load that is already pending under `key`.
 * @param {unknown} key
 */
export function startLoad(key) {
  if (pendingLoads.has(key)) return;
  const timer = setTimeout(() => {
    pendingLoads.set(key, { timer, isOverdue: true });
    requestRender();
  }, WARNING_DELAY_MS);
  pendingLoads.set(key, { timer, isOverdue: false });
}

/** @param {unknown} key */
export function finishLoad(key) {
  const load = pendingLoads.get(key);
  clearTimeout(load?.timer);
  pendingLoads.delete(key);
  if (load?.isOverdue) requestRender();
}

/**
 * Like `coalesceCalls`, for data on display: a run of `load` is pending until it succeeds.
 * @param {number} intervalMs
 * @param {() => Promise<unknown>} load
 */
export function createRefresher(intervalMs, load) {
  let isStopped = false;
  const refresh = coalesceCalls(intervalMs, async () => {
    if (isStopped) return;
    startLoad(load);
    await load();
    finishLoad(load);
    requestRender();
  });
  const stop = () => {
    isStopped = true;
    finishLoad(load);
  };
  return Object.assign(refresh, { stop });
}
