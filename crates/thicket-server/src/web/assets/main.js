// Starts the page, and applies the server's events to the store.

import { callApi } from "./api.js";
import { render } from "./libraries.js";
import { refreshForms, refreshFormViews } from "./model/forms.js";
import { finishLoad, startLoad } from "./model/refresh.js";
import * as rooms from "./model/rooms.js";
import { getSender, isOwnAddress, requestRender, setRenderer, store } from "./model/store.js";
import * as timeline from "./model/timeline.js";
import { flushReadMarks } from "./model/unread.js";
import { sleep } from "./scheduling.js";
import { isSessionCurrent, revokeTokens, token } from "./session.js";
import { playUrgentAlert } from "./sound.js";
import { followEvents } from "./stream.js";
import { renderApplication } from "./views/application.js";
import { refreshVisibleFiles } from "./views/files.js";
import { renderLogin } from "./views/login.js";

const RETRY_INTERVAL_MS = 2000;
const STATUS_INTERVAL_MS = 5000;
const FILE_INTERVAL_MS = 500;
const PRESENCE_INTERVAL_MS = 300_000;

/** @param {Message} message */
function handleMessage(message) {
  if (message.priority === "urgent" && !message.previewed && !isOwnAddress(getSender(message))) playUrgentAlert();
  rooms.refreshRooms();
  if (message.shown_at_ms === null) rooms.refreshHeldMessages();
  else rooms.refreshKnownHeldMessages();
  if (message.corrects) store.searchResults?.recordChanges([message.corrects]);
  if (message.room === store.timeline?.roomId) timeline.loadNewMessages();
}

/** @type {Record<string, (data: any) => void>} */
const EVENT_HANDLERS = {
  // Events may have been missed while the stream was closed.
  ready() {
    finishLoad("events");
    store.typingUsers.clear();
    rooms.refreshRooms();
    rooms.refreshHeldMessages();
    rooms.refreshStatus();
    rooms.refreshPresence();
    refreshForms();
    timeline.loadNewMessages();
    timeline.refreshForwardedFlags();
    store.searchResults?.recordMissedChanges();
    flushReadMarks();
    if (!document.hidden) rooms.reportPresence();
  },
  connect: () => startLoad("events"),
  close() {
    startLoad("events");
    rooms.refreshStatus();
  },
  message: handleMessage,
  preview: handleMessage,
  withdrawal(withdrawal) {
    rooms.refreshRooms();
    rooms.refreshKnownHeldMessages();
    store.searchResults?.recordChanges([], [withdrawal]);
    if (withdrawal.room === store.timeline?.roomId) timeline.loadNewMessages();
    requestRender();
  },
  acknowledgements({ room }) {
    rooms.refreshKnownHeldMessages();
    if (room === store.timeline?.roomId) timeline.loadNewMessages();
  },
  held: rooms.refreshHeldMessages,
  typing({ room, users }) {
    store.typingUsers.set(room, users);
    requestRender();
  },
  presence: (user) => rooms.updatePresence([user]),
  forwarded(message) {
    timeline.markForwarded(message.message_id);
    refreshFormViews();
  },
  forms: refreshForms,
  gap: timeline.loadNewMessages,
  disk_loss: timeline.loadNewMessages,
  read: rooms.refreshRooms,
  rooms() {
    rooms.refreshRooms();
    refreshForms();
  },
  status() {
    rooms.refreshStatus();
    refreshFormViews();
  },
};

/** @param {(container: HTMLElement) => void} renderPage */
function showPage(renderPage) {
  const container = document.body.appendChild(document.createElement("div"));
  setRenderer(() => renderPage(container));
}

function showLogin() {
  showPage((container) => render(renderLogin(), container));
}

/**
 * @param {number} intervalMs
 * @param {() => void} refresh
 */
function repeatDuringSession(intervalMs, refresh) {
  const timer = setInterval(refresh, intervalMs);
  addEventListener("session-ended", () => clearInterval(timer));
}

async function runApplication() {
  showPage(renderApplication);
  while (!store.identity.user && isSessionCurrent()) {
    try {
      store.identity = await callApi("GET", "me");
    } catch {
      rooms.refreshStatus();
      await sleep(RETRY_INTERVAL_MS);
    }
  }
  if (!isSessionCurrent()) return;
  addEventListener("hashchange", rooms.updateSelection);
  // Another tab may have changed or sent a draft.
  addEventListener("storage", requestRender);
  repeatDuringSession(PRESENCE_INTERVAL_MS, rooms.reportPresence);
  repeatDuringSession(FILE_INTERVAL_MS, refreshVisibleFiles);
  repeatDuringSession(STATUS_INTERVAL_MS, () => {
    if (document.hidden) return;
    rooms.refreshStatus();
    // No event reports the end of a fetch that finds nothing.
    if (store.timeline?.isFetchingEarlier) timeline.loadNewMessages();
  });
  rooms.refreshRooms();
  followEvents((type, data) => EVENT_HANDLERS[type]?.(data));
}

revokeTokens();
addEventListener("session-ended", showLogin);
if (token === null) showLogin();
else runApplication();
