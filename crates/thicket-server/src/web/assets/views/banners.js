// The banners for the server's state and for urgent messages in other rooms.

import { html, nothing } from "../libraries.js";
import { isPageOutdated } from "../model/refresh.js";
import { getRoomLink, getSelectedRoom, store } from "../model/store.js";
import { formatTime, getText } from "../strings.js";
import { formatUnreadCount } from "./common.js";
import { renderReminders } from "./forms/list.js";
import { describeRadioSilence } from "./radio.js";

/** A healthy camp is up to date as of 10 to 30 minutes ago, which needs no banner. */
const MAX_UNREPORTED_AGE_MS = 40 * 60_000;

/** @param {number} seconds */
function countMinutes(seconds) {
  return Math.max(1, Math.round(seconds / 60));
}

/** @param {ServerStatus} status */
function describeCatchUp({ missing_count: count, catch_up_remaining_s: remainingS }) {
  const text = count > 0 ? getText("status.catching_up_count", { count }) : getText("status.catching_up");
  return remainingS ? `${text} ${getText("status.remaining", { minutes: countMinutes(remainingS) })}` : text;
}

/** @param {ServerStatus} status */
function describeFreshness({ up_to_date_at_ms: timeMs }) {
  const isOld = timeMs !== null && Date.now() - timeMs > MAX_UNREPORTED_AGE_MS;
  return isOld && getText("status.up_to_date_at", { time: formatTime(timeMs) });
}

function listWarnings() {
  const { status } = store;
  const outdatedWarnings = isPageOutdated() ? [getText("status.outdated")] : [];
  if (status === undefined) return outdatedWarnings;
  if (status === "unreachable") return [getText("status.no_server")];
  if (status.storage_error) return [getText("status.storage_error")];
  const reachableCount = status.server_count - status.unreachable_servers.length;
  const isCutOff = !status.connected && status.server_count > 1;
  return [
    ...outdatedWarnings,
    describeRadioSilence(),
    isCutOff && getText("status.no_link"),
    !isCutOff &&
      reachableCount * 2 <= status.server_count &&
      getText("status.partition", { unreachable: status.unreachable_servers.length, count: status.server_count }),
    status.behind_s && getText("status.behind", { minutes: countMinutes(status.behind_s) }),
    status.catching_up && describeCatchUp(status),
    describeFreshness(status),
    status.shedding && getText("status.overload"),
    status.private_rooms_closed && getText("error.private_rooms_closed"),
  ].filter(Boolean);
}

function renderUrgentAlert() {
  const rooms = [...store.rooms.values()].filter((room) => room.unread_urgent_count > 0 && room !== getSelectedRoom());
  if (rooms.length === 0) return nothing;
  const count = formatUnreadCount(rooms.reduce((sum, room) => sum + room.unread_urgent_count, 0));
  const text = getText("unread.urgent_in", { number: count, rooms: rooms.map((room) => room.name).join(", ") });
  return html`<a id="urgent-alert" role="alert" href=${getRoomLink(rooms[0])}>${text}</a>`;
}

export function renderBanners() {
  return html`<div id="banners">
    ${renderUrgentAlert()} ${renderReminders()}
    <div id="status" role="status">${listWarnings().map((text) => html`<p>${text}</p>`)}</div>
  </div>`;
}
