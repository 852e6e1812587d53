// The room list, the server's status, presence and held messages.

import { callApi, getRoomPath } from "../api.js";
import { coalesceCalls } from "../scheduling.js";
import { playUrgentAlert } from "../sound.js";
import { formatAddress, getRoomLink, getSelectedRoom, requestRender, store } from "./store.js";
import { openTimeline } from "./timeline.js";

/** Opens the timeline of the selected room, unless it is open. */
export function updateSelection() {
  const room = getSelectedRoom();
  const roomId = room?.membership === "joined" ? room.room : undefined;
  if (roomId !== store.timeline?.roomId) openTimeline(roomId);
  requestRender();
}

export async function loadRooms() {
  /** @type {{rooms: Room[]}} */
  const { rooms } = await callApi("GET", "rooms");
  rooms.sort((first, second) => first.name.localeCompare(second.name));
  // This also reports the urgent messages that arrived while the event stream was closed.
  if (rooms.some((room) => room.unread_urgent_count > (store.rooms.get(room.room)?.unread_urgent_count ?? Infinity)))
    playUrgentAlert();
  store.rooms = new Map(rooms.map((room) => [room.room, room]));
  updateSelection();
}

export const refreshRooms = coalesceCalls(500, loadRooms);

/** @param {object} settings */
export async function createRoom(settings) {
  const room = await callApi("POST", "rooms", settings);
  await loadRooms();
  location.hash = getRoomLink(room);
}

/**
 * @param {Room} room
 * @param {"join" | "leave"} action
 */
export async function changeMembership(room, action) {
  await callApi("POST", `${getRoomPath(room.room)}/${action}`);
  if (action === "leave") location.hash = "";
  await loadRooms();
}

export const refreshStatus = coalesceCalls(500, async () => {
  const listUnreachable = () => (typeof store.status === "object" ? store.status.unreachable_servers.join() : "");
  const previousServers = listUnreachable();
  store.status = await callApi("GET", "status").catch(() => "unreachable");
  if (listUnreachable() !== previousServers) refreshRooms();
  requestRender();
});

export const refreshHeldMessages = coalesceCalls(500, async () => {
  /** @type {{held: Message[]}} */
  const { held } = await callApi("GET", "held");
  store.heldMessages = new Map(held.map((message) => [message.message_id, message]));
  requestRender();
});

/** @param {(UserAddress & {status: "online" | "unavailable" | "offline"})[]} users */
export function updatePresence(users) {
  users.forEach((user) => store.presence.set(formatAddress(user), user.status));
  requestRender();
}

export const refreshPresence = coalesceCalls(0, async () => {
  const { users } = await callApi("GET", "presence");
  store.presence.clear();
  updatePresence(users);
});

export const reportPresence = coalesceCalls(0, () =>
  callApi("PUT", "presence", { status: document.hidden ? "unavailable" : "online" }),
);
