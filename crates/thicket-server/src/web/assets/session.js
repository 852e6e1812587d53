// The signed-in user's token. Phones are shared, so a tab shows nothing once that token is no longer the browser's.

import { sleep } from "./scheduling.js";

const TOKEN_KEY = "thicket.token";
export const DRAFT_KEY_PREFIX = "thicket.draft.";
/** Followed by a token that was signed out, until the server confirms that it has revoked it. */
const SIGNED_OUT_KEY_PREFIX = "thicket.signed-out.";
const REVOCATION_INTERVAL_MS = 5000;

/** Constant, because the page reloads whenever the user changes. */
export const token = localStorage.getItem(TOKEN_KEY);

/** @param {string} prefix */
function listStorageKeys(prefix) {
  return Object.keys(localStorage).filter((key) => key.startsWith(prefix));
}

export function isSessionCurrent() {
  return localStorage.getItem(TOKEN_KEY) === token;
}

let isEnded = false;

/** Removes the page's content at once if the user has changed, since the reload may hang with the network. */
export function checkSession() {
  if (isSessionCurrent()) return;
  if (!isEnded) {
    isEnded = true;
    document.body.replaceChildren();
    document.title = "Thicket";
    if (token !== null) history.replaceState(null, "", location.pathname);
    dispatchEvent(new Event("session-ended"));
  }
  if (localStorage.getItem(TOKEN_KEY) !== null) location.reload();
}

/** @param {string} newToken */
export function startSession(newToken) {
  localStorage.setItem(TOKEN_KEY, newToken);
  location.reload();
}

/** For a token that the server no longer accepts. The drafts stay, for the same user's next session. */
export function endSession() {
  if (isSessionCurrent()) localStorage.removeItem(TOKEN_KEY);
  checkSession();
}

/** Takes effect in this browser at once, and on the server as soon as that answers. */
export function signOut() {
  localStorage.setItem(`${SIGNED_OUT_KEY_PREFIX}${token}`, "");
  listStorageKeys(DRAFT_KEY_PREFIX).forEach((key) => localStorage.removeItem(key));
  endSession();
  revokeTokens();
}

export function revokeTokens() {
  listStorageKeys(SIGNED_OUT_KEY_PREFIX).forEach(async (key) => {
    const headers = { Authorization: `Bearer ${key.slice(SIGNED_OUT_KEY_PREFIX.length)}` };
    while (localStorage.getItem(key) !== null) {
      const signal = AbortSignal.timeout(REVOCATION_INTERVAL_MS);
      const response = await fetch("v1/logout", { method: "POST", headers, signal, keepalive: true }).catch(() => null);
      if (response?.ok || response?.status === 401) return localStorage.removeItem(key);
      await sleep(REVOCATION_INTERVAL_MS);
    }
  });
}

// A suspended tab gets no `storage` event, so it stays blank until it has checked the token again.
for (const type of ["freeze", "pagehide"]) addEventListener(type, () => (document.body.hidden = true), true);
for (const type of ["storage", "resume", "pageshow", "visibilitychange", "focus"]) {
  addEventListener(
    type,
    () => {
      checkSession();
      if (type !== "visibilitychange" || !document.hidden) document.body.hidden = false;
    },
    true,
  );
}
