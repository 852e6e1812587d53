// One event stream for all tabs, because a browser opens only six connections to a server.
//
// The tab that claimed the stream last reads it and broadcasts its events. A tab claims it when it opens or becomes
// visible, and when the reading tab closes or goes silent. Web Locks would need HTTPS, which a camp may not have.

import { readEvents, restartReads } from "./api.js";
import { sleep } from "./scheduling.js";
import { isSessionCurrent } from "./session.js";

const RECONNECT_INTERVAL_MS = 2000;
const HEARTBEAT_INTERVAL_MS = 5000;
const HEARTBEAT_TIMEOUT_MS = 15_000;

/**
 * Calls `handleEvent` for each event until the session ends. The event `close` reports that the stream broke, and
 * `connect` that it is being opened. `ready` follows once it is open.
 * @param {(type: string, data: any) => void} handleEvent
 */
export function followEvents(handleEvent) {
  const channel = new BroadcastChannel("thicket.events");
  /** The highest claim that this tab knows. Its fraction is random, which orders simultaneous claims. */
  let highestClaim = 0;
  /** @type {{claim: number, controller: AbortController} | undefined} Set while this tab reads the stream. */
  let reader;
  let heardAtMs = performance.now();

  /** @type {typeof handleEvent} */
  function publishEvent(type, data) {
    channel.postMessage({ claim: highestClaim, type, data });
    handleEvent(type, data);
  }

  function releaseStream() {
    reader?.controller.abort();
    reader = undefined;
  }

  async function claimStream() {
    if (reader || !isSessionCurrent()) return;
    highestClaim = Math.max(Math.floor(highestClaim) + 1, Date.now()) + Math.random();
    const ownReader = (reader = { claim: highestClaim, controller: new AbortController() });
    channel.postMessage({ claim: highestClaim });
    while (reader === ownReader) {
      ownReader.controller = new AbortController();
      publishEvent("connect", null);
      await readEvents(ownReader.controller, publishEvent).catch(() => {});
      if (reader === ownReader) publishEvent("close", null);
      await sleep(RECONNECT_INTERVAL_MS);
    }
  }

  channel.onmessage = ({ data: { claim, type, data } }) => {
    heardAtMs = performance.now();
    highestClaim = Math.max(highestClaim, claim);
    if (reader && reader.claim < claim) releaseStream();
    if (type === "release") claimStream();
    else if (type) handleEvent(type, data);
  };
  const timer = setInterval(() => {
    if (reader) channel.postMessage({ claim: reader.claim });
    else if (performance.now() - heardAtMs > HEARTBEAT_TIMEOUT_MS) claimStream();
  }, HEARTBEAT_INTERVAL_MS);

  function handOverStream() {
    if (reader && isSessionCurrent()) channel.postMessage({ claim: reader.claim, type: "release" });
    releaseStream();
  }

  /** After a sleep or a change of network, a connection may be dead without having been closed. */
  function reconnect() {
    restartReads();
    releaseStream();
    claimStream();
  }

  for (const type of ["freeze", "pagehide"]) addEventListener(type, handOverStream, true);
  for (const type of ["visibilitychange", "pageshow", "resume"]) {
    addEventListener(type, () => document.hidden || reconnect(), true);
  }
  addEventListener("online", () => (reader || !document.hidden) && reconnect());
  addEventListener("session-ended", () => {
    releaseStream();
    clearInterval(timer);
    channel.close();
  });
  claimStream();
}
