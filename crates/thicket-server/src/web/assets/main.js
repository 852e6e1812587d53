// Signs the user in, and passes the server's events to the views.

import { callApi, hasToken, logIn, readEvents } from "./api.js";
import { refreshHeldMessages, refreshStatus } from "./banners.js";
import { renderTypingUsers } from "./composer.js";
import "./dialogs.js";
import { coalesceCalls, getElement, handleSubmit, sleep } from "./dom.js";
import { refreshRooms } from "./rooms.js";
import { getSelectedRoom, state, updatePresence } from "./state.js";
import { loadNewMessages, markForwarded } from "./timeline.js";

const RECONNECT_INTERVAL_MS = 2000;
const STATUS_INTERVAL_MS = 10_000;
const PRESENCE_INTERVAL_MS = 300_000;

const reportPresence = coalesceCalls(0, () =>
  callApi("PUT", "presence", { status: document.hidden ? "unavailable" : "online" }),
);

const loadPresence = coalesceCalls(0, async () => {
  state.presence.clear();
  updatePresence((await callApi("GET", "presence")).users);
});

/** Events may have been missed while the stream was closed. */
function refreshViews() {
  state.typingUsers.clear();
  renderTypingUsers();
  for (const refresh of [
    refreshRooms,
    loadNewMessages,
    refreshHeldMessages,
    refreshStatus,
    loadPresence,
    reportPresence,
  ])
    refresh();
}

/** @type {Record<string, (data: any) => void>} */
const EVENT_HANDLERS = {
  message({ room }) {
    refreshRooms();
    if (room === getSelectedRoom()?.room) loadNewMessages();
  },
  held: refreshHeldMessages,
  typing({ room, users }) {
    state.typingUsers.set(room, users);
    renderTypingUsers();
  },
  presence: (user) => updatePresence([user]),
  forwarded: (message) => markForwarded(message.message_id),
  gap: loadNewMessages,
  read: refreshRooms,
  rooms: refreshRooms,
  status: refreshStatus,
};

async function runApplication() {
  getElement("login").remove();
  getElement("application").hidden = false;
  setInterval(refreshStatus, STATUS_INTERVAL_MS);
  setInterval(reportPresence, PRESENCE_INTERVAL_MS);
  for (;;) {
    try {
      state.identity = await callApi("GET", "me");
      getElement("own-user").textContent = state.identity.user;
      getElement("own-server").textContent = state.identity.server;
      await readEvents(refreshViews, EVENT_HANDLERS);
    } catch (error) {
      console.warn(error);
    }
    refreshStatus();
    await sleep(RECONNECT_INTERVAL_MS);
  }
}

getElement("logout").onclick = async () => {
  await callApi("PUT", "presence", { status: "offline" }).catch(console.warn);
  await callApi("POST", "logout").catch(console.warn);
  localStorage.clear();
  location.replace(location.pathname);
};

if (hasToken()) {
  runApplication();
} else {
  getElement("login").hidden = false;
  handleSubmit(getElement("login"), async ({ user, password }) => {
    await logIn(user.trim().toLowerCase(), password);
    runApplication();
  });
}
