// The selected room's messages, its previews of held messages, and the buttons that move through them.

import { html, nothing, repeat } from "../libraries.js";
import { isMessage } from "../model/message_cache.js";
import { getSender, isActionRunning, isOwnAddress, runAction, store } from "../model/store.js";
import * as model from "../model/timeline.js";
import { findUnreadMessage } from "../model/unread.js";
import { waitForPressEnd } from "../pointer.js";
import { getText } from "../strings.js";
import { formatUnreadCount, renderError } from "./common.js";
import { renderGap, renderMessage } from "./message.js";
import { getLaterActionName, handleScroll, isScrolledToEnd, scrollToMessage, scrollToUnreadText } from "./scrolling.js";

const getActionName = () => `timeline ${store.timeline?.id}`;

/**
 * @param {string} id
 * @param {string} text
 * @param {() => Promise<unknown>} action
 * @param {string} [actionName]
 */
function renderButton(id, text, action, actionName = getActionName()) {
  const handleClick = () => runAction(actionName, action);
  return html`<button id=${id} ?disabled=${isActionRunning(actionName)} @click=${handleClick}>${text}</button>`;
}

/**
 * Says what precedes the first loaded message.
 * @param {Room} room
 * @param {Timeline} timeline
 * @param {boolean} isEmpty
 */
function renderStart(room, timeline, isEmpty) {
  const renderNote = (/** @type {StringKey} */ key) => html`<p id="timeline-start" class="muted">${getText(key)}</p>`;
  const loadMessages = () => model.loadOlderMessages(timeline);
  if (!timeline.next) return renderNote("timeline.loading");
  if (timeline.start) return renderButton("load-older", getText("timeline.earlier"), loadMessages);
  if (timeline.isFetchingEarlier) return renderNote("timeline.fetching");
  if (room.hides_earlier_messages) return renderNote("timeline.since_invitation");
  // What an invitation has left out cannot be fetched.
  if (timeline.hasEarlier && room.access !== "open") return renderNote("timeline.incomplete");
  if (timeline.hasEarlier)
    return [renderNote("timeline.incomplete"), renderButton("fetch-earlier", getText("timeline.fetch"), loadMessages)];
  const isCatchingUp = typeof store.status === "object" && store.status.catching_up;
  return isEmpty ? renderNote(isCatchingUp ? "timeline.fetching" : "timeline.empty") : nothing;
}

/**
 * @param {Timeline} timeline
 * @param {boolean} isUrgentOnly
 */
async function showUnreadMessage(timeline, isUrgentOnly) {
  const messageId = await findUnreadMessage(timeline.roomId, isUrgentOnly);
  await waitForPressEnd();
  if (messageId && timeline.roomId === store.timeline?.roomId) scrollToUnreadText(messageId);
}

/**
 * @param {Room} room
 * @param {Timeline} timeline
 */
function renderNavigation(room, timeline) {
  const { unread_count: count, unread_urgent_count: urgentCount } = room;
  const markAllRead = () => model.markAllRead(timeline, () => confirm(getText("unread.confirm_urgent")));
  const buttons = [
    urgentCount > 0 &&
      renderButton("next-urgent", getText("unread.next_urgent", { number: formatUnreadCount(urgentCount) }), () =>
        showUnreadMessage(timeline, true),
      ),
    count > urgentCount &&
      renderButton("next-unread", getText("unread.next", { number: formatUnreadCount(count) }), () =>
        showUnreadMessage(timeline, false),
      ),
    count > 1 && renderButton("mark-read", getText("unread.mark_all"), markAllRead),
    (timeline.end || !isScrolledToEnd()) &&
      renderButton("scroll-down", getText("timeline.latest"), async () => scrollToMessage("end")),
  ];
  return html`<div id="navigation">${timeline.next ? buttons.map((button) => button || nothing) : nothing}</div>`;
}

/**
 * The urgent messages and the user's own are always in view. The others open on request.
 * @param {Timeline} timeline
 */
function renderHeldMessages({ roomId, cache }) {
  const held = [...store.heldMessages.values()].filter(
    ({ room, message_id: id }) => room === roomId && !cache.entries.has(id),
  );
  if (held.length === 0) return nothing;
  const previews = held.filter((message) => message.priority === "urgent" || isOwnAddress(getSender(message)));
  const others = held.filter((message) => !previews.includes(message));
  const renderList = (/** @type {Message[]} */ messages) =>
    html`<ol>
      ${repeat(messages, model.getEntryId, renderMessage)}
    </ol>`;
  const otherMessages = html`<details>
    <summary>${getText("held.others", { count: others.length })}</summary>
    ${renderList(others)}
  </details>`;
  return html`<section id="held">
    ${previews.length > 0 ? [html`<p class="muted">${getText("held.title")}</p>`, renderList(previews)] : nothing}
    ${others.length > 0 ? otherMessages : nothing}
  </section>`;
}

/**
 * Returns whether `entries[index]` is where the history of an invitation starts, at a server that returned to the room.
 * @param {(Message | Gap)[]} entries
 * @param {number} index
 */
function isStartOfHistory(entries, index) {
  const isHistory = (/** @type {Message | Gap} */ entry) => isMessage(entry) && entry.history;
  return index > 0 && isHistory(entries[index]) && !isHistory(entries[index - 1]);
}

/**
 * @param {Room} room
 * @param {Timeline} timeline
 */
export function renderTimeline(room, timeline) {
  const entries = timeline.next ? model.listEntries(timeline) : [];
  const divider = html`<li class="divider">${getText("unread.divider")}</li>`;
  const omission = html`<li class="gap">${getText("timeline.omitted")}</li>`;
  const isHistoryTruncated = timeline.hasEarlier && room.access !== "open";
  const renderEntry = (/** @type {Message | Gap} */ entry, /** @type {number} */ index) => [
    isHistoryTruncated && isStartOfHistory(entries, index) ? omission : nothing,
    model.getEntryId(entry) === timeline.firstUnreadId ? divider : nothing,
    isMessage(entry) ? renderMessage(entry) : renderGap(entry),
  ];
  const loadLaterMessages = () => model.loadLaterMessages(timeline);
  return html`<div id="scroller" tabindex="0" @scroll=${handleScroll}>
      ${renderStart(room, timeline, entries.length === 0)}
      <ol id="timeline" role="log" aria-label=${getText("timeline.label")}>
        ${repeat(entries, model.getEntryId, renderEntry)}
      </ol>
      ${timeline.end ? renderButton("load-later", getText("timeline.later"), loadLaterMessages, getLaterActionName(timeline)) : nothing}
      ${renderError(getLaterActionName(timeline))}
    </div>
    ${renderNavigation(room, timeline)} ${renderError(getActionName())} ${renderHeldMessages(timeline)}`;
}
