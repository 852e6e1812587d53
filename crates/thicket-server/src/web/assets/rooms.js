// The room list and the selected room's header.

import { callApi, getRoomPath } from "./api.js";
import { refreshHeldMessages } from "./banners.js";
import { openComposer } from "./composer.js";
import { coalesceCalls, createElement, formatCount, getElement, reportErrors } from "./dom.js";
import { createPresenceIndicator, getRoomLink, getSelectedRoom, state } from "./state.js";
import { openTimeline } from "./timeline.js";

const MAX_SHOWN_UNREAD_COUNT = 99;
const ACCESS_LABELS = { open: "Open room", invite_only: "Invite-only", direct: "Direct messages" };
/** @type {[string, (room: Room) => boolean][]} */
const SECTIONS = [
  ["Invitations", (room) => room.membership === "invited"],
  ["Rooms", (room) => room.membership === "joined" && room.access !== "direct"],
  ["Direct messages", (room) => room.membership === "joined" && room.access === "direct"],
  ["Rooms you can join", (room) => room.membership === "left"],
];

/** @type {string | undefined} */
let openRoomId;
let renderedListKey = "";

export async function loadRooms() {
  state.rooms = (await callApi("GET", "rooms")).rooms;
  state.rooms.sort((first, second) => first.name.localeCompare(second.name));
  renderRooms();
  if (!getElement("held").hidden) refreshHeldMessages();
}

export const refreshRooms = coalesceCalls(500, loadRooms);

/** @param {Room} room */
function createRoomLink(room) {
  const isUrgent = room.unread_urgent_count > 0;
  const count = room.unread_count > MAX_SHOWN_UNREAD_COUNT ? `${MAX_SHOWN_UNREAD_COUNT}+` : `${room.unread_count}`;
  const badge = createElement("span", { className: "badge", title: isUrgent ? "Unread, some urgent" : "Unread" });
  badge.classList.toggle("urgent", isUrgent);
  badge.append(isUrgent ? `! ${count}` : count);
  return createElement(
    "a",
    { href: getRoomLink(room), className: room === getSelectedRoom() ? "room-link selected" : "room-link" },
    room.access === "direct" && createPresenceIndicator(room.name),
    createElement("bdi", {}, room.name),
    room.unread_count > 0 && badge,
  );
}

function renderRoomList() {
  // Replacing unchanged links would take the keyboard focus from them.
  const key = JSON.stringify([location.hash, state.rooms]);
  if (key === renderedListKey) return;
  renderedListKey = key;
  const elements = SECTIONS.flatMap(([title, isInSection]) => {
    const links = state.rooms.filter(isInSection).map(createRoomLink);
    return links.length > 0 ? [createElement("h3", {}, title), ...links] : [];
  });
  getElement("room-list").replaceChildren(...elements);
  const unreadCount = state.rooms.reduce((sum, room) => sum + room.unread_count, 0);
  document.title = `${unreadCount > 0 ? `(${unreadCount}) ` : ""}Thicket · ${state.identity.server}`;
}

function renderRooms() {
  renderRoomList();
  const room = getSelectedRoom();
  const joinedRoom = room?.membership === "joined" ? room : undefined;
  getElement("application").classList.toggle("has-room", Boolean(room));
  getElement("placeholder").hidden = Boolean(room);
  getElement("room").hidden = !room;
  getElement("join-panel").hidden = Boolean(joinedRoom);
  getElement("conversation").hidden = getElement("show-details").hidden = !joinedRoom;
  if (room) {
    const isInvited = room.membership === "invited";
    const summary = `${ACCESS_LABELS[room.access]} · ${formatCount(room.server_count, "camp")}`;
    getElement("room-name").textContent = room.name;
    getElement("room-summary").textContent = room.urgent ? `${summary} · all urgent` : summary;
    getElement("join-text").textContent = isInvited ? "You are invited to this room." : "Join to read and write here.";
    getElement("decline").hidden = !isInvited;
  }
  if (joinedRoom?.room !== openRoomId) {
    openRoomId = joinedRoom?.room;
    openTimeline(openRoomId);
    if (joinedRoom) openComposer(joinedRoom);
  }
}

/** @param {"join" | "leave"} action */
export async function changeMembership(action) {
  await callApi("POST", `${getRoomPath(getSelectedRoom()?.room ?? "")}/${action}`);
  if (action === "leave") location.hash = "";
  await loadRooms();
}

addEventListener("hashchange", renderRooms);
getElement("join").onclick = () => reportErrors(getElement("join-panel"), () => changeMembership("join"));
getElement("decline").onclick = () => reportErrors(getElement("join-panel"), () => changeMembership("leave"));
