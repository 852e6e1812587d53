// The room list, the server's status, presence and held messages.

import { callApi, getRoomPath } from "../api.js";
import { coalesceCalls } from "../scheduling.js";
import { playUrgentAlert } from "../sound.js";
import { createRefresher } from "./refresh.js";
import { formatAddress, getRoomLink, getSelectedRoom, getSelectedRoomId, requestRender, store } from "./store.js";
import { openTimeline } from "./timeline.js";

let roomRequestCount = 0;
/** That of the room list in the store. The responses to earlier requests are ignored. */
let appliedRequestNumber = 0;
let isLoadingHeldMessages = false;

/** Opens the timeline of the selected room, unless it is open. */
export function updateSelection() {
  const room = getSelectedRoom();
  if (room || store.lostRoom?.room !== getSelectedRoomId()) store.lostRoom = undefined;
  const roomId = room?.membership === "joined" ? room.room : undefined;
  if (roomId !== store.timeline?.roomId) openTimeline(roomId);
  requestRender();
}

export async function loadRooms() {
  const requestNumber = ++roomRequestCount;
  /** @type {{rooms: Room[]}} */
  const { rooms } = await callApi("GET", "rooms");
  if (requestNumber < appliedRequestNumber) return;
  // The first list sounds no alert, but a room that is new in a later one can.
  const initialCount = appliedRequestNumber === 0 ? Infinity : 0;
  appliedRequestNumber = requestNumber;
  rooms.sort((first, second) => first.name.localeCompare(second.name));
  // This also reports the urgent messages that arrived while the event stream was closed.
  if (
    rooms.some((room) => room.unread_urgent_count > (store.rooms.get(room.room)?.unread_urgent_count ?? initialCount))
  )
    playUrgentAlert();
  store.lostRoom ??= getSelectedRoom();
  store.rooms = new Map(rooms.map((room) => [room.room, room]));
  updateSelection();
}

export const refreshRooms = createRefresher(500, loadRooms);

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

export const refreshStatus = createRefresher(500, async () => {
  const listSilentServers = ({ status } = store) =>
    typeof status === "object" ? JSON.stringify([status.unreachable_servers, status.rarely_heard_servers]) : "[[],[]]";
  const previousServers = listSilentServers();
  store.status = await callApi("GET", "status").catch(() => "unreachable");
  if (listSilentServers() !== previousServers) refreshRooms();
});

export const refreshHeldMessages = createRefresher(500, async () => {
  isLoadingHeldMessages = true;
  /** @type {{held: Message[]}} */
  const { held } = await callApi("GET", "held");
  store.heldMessages = new Map(held.map((message) => [message.message_id, message]));
  isLoadingHeldMessages = false;
});

/** For an event that can change or release a held message, also one of a response that is on its way. */
export function refreshKnownHeldMessages() {
  if (store.heldMessages.size > 0 || isLoadingHeldMessages) refreshHeldMessages();
}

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
