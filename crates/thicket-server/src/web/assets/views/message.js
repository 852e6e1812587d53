// One row of a timeline.

import { html, nothing } from "../libraries.js";
import { findLatestVersion } from "../model/relations.js";
import { getSender, isOwnAddress, store } from "../model/store.js";
import { isForwarded } from "../model/timeline.js";
import { formatTime, getText } from "../strings.js";
import { renderUser } from "./common.js";
import { openDeliveryDialog } from "./delivery.js";
import { renderActions, renderBody } from "./relations.js";

/**
 * Two ticks would read as "delivered", so they are withheld while some of the room's camps cannot be reached.
 * @param {Message} message
 */
function renderDeliveryState(message) {
  const room = store.rooms.get(message.room);
  const count = room ? room.server_count - room.reachable_server_count : 0;
  const isPartial = isForwarded(message) && count > 0;
  const text = isPartial
    ? getText("message.forwarded_partly", { count })
    : getText(isForwarded(message) ? "message.forwarded" : "message.saved");
  const button = html` ·
    <button class="link" @click=${() => openDeliveryDialog(message)}>${getText("delivery.ask")}</button>`;
  const canQuery = message.priority === "urgent" && message.shown_at_ms !== null && !message.withdrawn;
  return html` · <span class="state ${isPartial ? "partial" : ""}">${text}</span>${canQuery ? button : nothing}`;
}

/** @param {Message} message */
export function renderMessage(message) {
  const isOwn = isOwnAddress(getSender(message));
  const latest = isOwn ? findLatestVersion(message) : undefined;
  const notes = [
    getText("message.sent", { time: formatTime(message.sent_at_ms) }),
    message.shown_at_ms === null
      ? getText("message.held")
      : !isOwn && getText("message.arrived", { time: formatTime(message.shown_at_ms) }),
    message.recovered && getText("message.recovered"),
    message.history && getText("message.history"),
    message.corrections?.length && getText("relation.corrected"),
    message.undecodable && getText("message.undecodable"),
  ];
  const isUrgent = message.priority === "urgent" && !message.withdrawn;
  const badge = html`<span class="badge urgent">${getText("message.urgent")}</span>`;
  const classes = ["message", isUrgent && "urgent", isOwn && "own", message.unread && "unread"];
  return html`<li class=${classes.filter(Boolean).join(" ")} data-id=${message.message_id}>
    <div class="sender">${renderUser(getSender(message))}${isUrgent ? badge : nothing}</div>
    ${renderBody(message)}
    <small>
      ${notes.filter(Boolean).join(" · ")}${latest?.forwarded !== undefined ? renderDeliveryState(latest) : nothing}
    </small>
    ${renderActions(message)}
  </li>`;
}

/** @param {Gap} gap */
export function renderGap({ origin: camp, message_count: count, shown_at_ms: timeMs }) {
  return html`<li class="gap">
    ${count > 0 ? getText("gap.count", { camp, count }) : getText("gap.disk", { camp, time: formatTime(timeMs) })}
  </li>`;
}
