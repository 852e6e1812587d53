// Timing utilities.

const MIN_RETRY_INTERVAL_MS = 1000;
const MAX_RETRY_INTERVAL_MS = 4000;

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Returns a function that requests a run of `refresh`. Runs never overlap, and are at least `intervalMs` apart.
 * A run that fails is repeated until one succeeds, or until the server no longer accepts the session.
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
    let retryIntervalMs = 0;
    while (isRequested) {
      isRequested = false;
      try {
        await refresh();
        retryIntervalMs = 0;
      } catch (error) {
        console.warn(error);
        isRequested = /** @type {{code?: string}} */ (error).code !== "unauthorized";
        retryIntervalMs = Math.min(2 * retryIntervalMs || MIN_RETRY_INTERVAL_MS, MAX_RETRY_INTERVAL_MS);
      }
      await sleep(Math.max(intervalMs, retryIntervalMs));
    }
    isRunning = false;
  };
}
