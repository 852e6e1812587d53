// The list of rooms, with the user's name and actions.

import { html, nothing, repeat } from "../libraries.js";
import { getRoomLink, getSelectedRoom, store } from "../model/store.js";
import { signOut } from "../session.js";
import { getText } from "../strings.js";
import { openAccountDialog } from "./account.js";
import { openAlertsDialog } from "./alerts.js";
import { openCampsDialog } from "./camps.js";
import { formatUnreadCount, renderLanguageMenu, renderPresence } from "./common.js";
import { renderRadioButton } from "./radio.js";
import { openCreateDialog, openDirectDialog } from "./room_dialogs.js";
import { openSearchDialog } from "./search.js";

/** @type {[StringKey, (room: Room) => boolean][]} */
const SECTIONS = [
  ["rooms.invited", (room) => room.membership === "invited"],
  ["rooms.joined", (room) => room.membership === "joined" && room.access !== "direct"],
  ["rooms.direct", (room) => room.membership === "joined" && room.access === "direct"],
  ["rooms.joinable", (room) => room.membership === "left"],
];

/** @param {Room} room */
function renderBadge({ unread_count: count, unread_urgent_count: urgentCount }) {
  if (urgentCount > 0)
    return html`<span class="badge urgent" title=${getText("unread.some_urgent")}>! ${formatUnreadCount(count)}</span>`;
  return count > 0 ? html`<span class="badge" title=${getText("unread")}>${formatUnreadCount(count)}</span>` : nothing;
}

/** @param {Room} room */
function renderRoomLink(room) {
  return html`<a href=${getRoomLink(room)} class="room-link ${room === getSelectedRoom() ? "selected" : ""}">
    ${room.access === "direct" ? renderPresence(room.name) : nothing}<bdi>${room.name}</bdi>${renderBadge(room)}
  </a>`;
}

export function renderRoomList() {
  const sections = SECTIONS.map(([title, isInSection]) => {
    const rooms = [...store.rooms.values()].filter(isInSection);
    if (rooms.length === 0) return nothing;
    return html`<h3>${getText(title)}</h3>
      ${repeat(rooms, (room) => room.room, renderRoomLink)}`;
  });
  return html`<nav aria-label=${getText("rooms.joined")}>
    <header>
      <img src="icon.svg" alt="" width="34" height="34" />
      <div class="title">
        <strong id="own-user">${store.identity.user}</strong><small id="own-server">${store.identity.server}</small>
      </div>
      <button id="logout" @click=${signOut}>${getText("sign_out")}</button>
    </header>
    <div id="room-list">${sections}</div>
    <footer>
      <button id="new-room" @click=${openCreateDialog}>${getText("create.title")}</button>
      <button id="new-direct" @click=${openDirectDialog}>${getText("direct.title")}</button>
      <button id="show-search" @click=${openSearchDialog}>${getText("search.title")}</button>
      <button id="show-camps" @click=${openCampsDialog}>${getText("camps.title")}</button>
      <button id="show-account" @click=${() => openAccountDialog()}>${getText("account.title")}</button>
      <button id="show-alerts" @click=${openAlertsDialog}>${getText("alert.title")}</button>
      ${renderRadioButton()} ${renderLanguageMenu()}
    </footer>
  </nav>`;
}
