// The layout of the signed-in page.

import { html, keyed, render } from "../libraries.js";
import { getSelectedRoom, store } from "../model/store.js";
import { getText } from "../strings.js";
import { renderBanners } from "./banners.js";
import { resizeDraft } from "./composer.js";
import { renderDialog, showDialog } from "./dialog.js";
import { refreshVisibleFiles } from "./files.js";
import { renderLostRoom, renderRoom } from "./room.js";
import { renderRoomList } from "./room_list.js";
import { preserveScrollPosition } from "./scrolling.js";

function formatTitle() {
  const rooms = [...store.rooms.values()];
  const unreadCount = rooms.reduce((sum, room) => sum + room.unread_count, 0);
  const mark = rooms.some((room) => room.unread_urgent_count > 0) ? "! " : "";
  return `${unreadCount > 0 ? `(${mark}${unreadCount}) ` : ""}Thicket · ${store.identity.server}`;
}

/** @param {HTMLElement} container */
export function renderApplication(container) {
  const room = getSelectedRoom();
  const placeholder = html`<p id="placeholder" class="muted">${getText("room.placeholder")}</p>`;
  const content = room ? keyed(room.room, renderRoom(room)) : store.lostRoom && renderLostRoom(store.lostRoom);
  const page = html`<div id="application" class=${content ? "has-room" : ""}>
      ${renderBanners()} ${renderRoomList()}
      <main>${content ?? placeholder}</main>
    </div>
    ${renderDialog()}`;
  preserveScrollPosition(() => {
    render(page, container);
    resizeDraft();
  });
  showDialog();
  refreshVisibleFiles();
  document.title = formatTitle();
}
