// Timing utilities.

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Returns a function that requests a run of `refresh`. Runs never overlap, and are at least `intervalMs` apart.
 * A failure is only logged, because all data is refreshed when the event stream reconnects.
 * @param {number} intervalMs
 * @param {() => Promise<unknown>} refresh
 */
export function coalesceCalls(intervalMs, refresh) {
  let isRunning = false;
  let isRequested = false;
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    while (isRequested) {
      isRequested = false;
      await refresh().catch(console.warn);
      await sleep(intervalMs);
    }
    isRunning = false;
  };
}
