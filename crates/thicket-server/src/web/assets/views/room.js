// The selected room.

import { html, nothing } from "../libraries.js";
import { listForms } from "../model/forms.js";
import { changeMembership } from "../model/rooms.js";
import { formatAddress, runAction, store } from "../model/store.js";
import { formatTime, getText } from "../strings.js";
import { renderError } from "./common.js";
import { renderComposer } from "./composer.js";
import { renderFormsButton } from "./forms/list.js";
import { openDetailsDialog } from "./room_dialogs.js";
import { renderTimeline } from "./timeline.js";

/** @param {Room} room */
function renderJoinPanel(room) {
  if (room.membership === "removed") return html`<div id="join-panel"><p>${getText("error.removed")}</p></div>`;
  const [actionName, isInvited] = [`membership ${room.room}`, room.membership === "invited"];
  const handleClick = (/** @type {"join" | "leave"} */ action) => () =>
    runAction(actionName, () => changeMembership(room, action));
  return html`<div id="join-panel">
    <p>${getText(isInvited ? "room.invited" : "room.not_joined")}</p>
    <p>
      <button id="join" class="primary" @click=${handleClick("join")}>${getText("room.join")}</button>
      ${isInvited ? html`<button id="decline" @click=${handleClick("leave")}>${getText("room.decline")}</button>` : nothing}
    </p>
    ${renderError(actionName)}
  </div>`;
}

/** @param {Room} room */
function renderReachability({ reachable_server_count: reachable, server_count: count }) {
  if (reachable >= count) return nothing;
  // A server finds each dead link separately, so it knows only that some camps are unreachable, not that the others are not.
  const text = getText("room.unreachable", { unreachable: count - reachable, count });
  return html`<p id="reachability" role="status">${text}</p>`;
}

/** @param {Room} room */
function renderFreshness({ rarely_heard_server_count: number }) {
  const timeMs = typeof store.status === "object" && store.status.all_up_to_date_at_ms;
  if (number === 0 || !timeMs) return nothing;
  return html`<p id="room-freshness">${getText("room.rarely_heard", { number, time: formatTime(timeMs) })}</p>`;
}

/** @param {Room} room */
function renderPeerWarning({ peer_membership: membership, name }) {
  if (!membership || membership === "joined") return nothing;
  const key = membership === "unknown" || membership === "disabled" ? "room.peer_unknown" : "room.peer_left";
  return html`<p id="peer-warning" role="status">${getText(key, { user: name })}</p>`;
}

/** @param {Room} room */
function renderInviteeWarning({ unknown_invitees: users }) {
  if (!users) return nothing;
  const text = getText("room.unknown_invitees", { users: users.map(formatAddress).join(", ") });
  return html`<p id="invitee-warning" role="status">${text}</p>`;
}

/** @param {Room} room */
function renderUrgentOnlyNotice(room) {
  const { status } = store;
  if (typeof status !== "object" || !status.urgent_only_rooms.includes(room.room)) return nothing;
  return html`<p id="urgent-only" role="status">${getText("room.urgent_only")}</p>`;
}

/**
 * @param {Room} room
 * @param {Timeline} timeline
 */
function renderConversation(room, timeline) {
  const notice = html`<p id="posting-notice">${getText("error.not_poster")}</p>`;
  return [
    renderReachability(room),
    renderFreshness(room),
    renderPeerWarning(room),
    renderInviteeWarning(room),
    renderUrgentOnlyNotice(room),
    renderTimeline(room, timeline),
    room.may_post ? renderComposer(room) : notice,
  ];
}

/**
 * @param {string} name
 * @param {string} summary
 * @param {unknown} [button]
 */
function renderHeader(name, summary, button = nothing) {
  return html`<header>
    <a id="back" href="#" aria-label=${getText("room.back")}>‹</a>
    <div class="title">
      <h1 id="room-name">${name}</h1>
      <small id="room-summary">${summary}</small>
    </div>
    ${button}
  </header>`;
}

/**
 * The server does not tell a former member of a private room why it is gone.
 * @param {Room} room As it was last listed.
 */
export function renderLostRoom(room) {
  const isClosed = typeof store.status === "object" && store.status.private_rooms_closed;
  return html`<section id="room">
    ${renderHeader(room.name, getText(`access.${room.access}`))}
    <div id="join-panel"><p role="alert">${getText(isClosed ? "error.private_rooms_closed" : "room.lost")}</p></div>
  </section>`;
}

/** @param {Room} room */
export function renderRoom(room) {
  const timeline = store.timeline?.roomId === room.room ? store.timeline : undefined;
  const summary = [
    getText(`access.${room.access}`),
    getText("room.camp_count", { count: room.server_count }),
    room.urgent && getText("room.all_urgent"),
    room.signed && getText("room.signed"),
  ];
  const formsButton = listForms(room.room).length > 0 ? renderFormsButton(room, "show-forms") : nothing;
  const detailsButton = html`<button id="show-details" @click=${() => openDetailsDialog(room)}>
    ${getText("room.details")}
  </button>`;
  return html`<section id="room">
    ${renderHeader(room.name, summary.filter(Boolean).join(" · "), timeline ? [formsButton, detailsButton] : nothing)}
    ${timeline ? renderConversation(room, timeline) : renderJoinPanel(room)}
  </section>`;
}
