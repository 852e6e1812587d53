// The messages of the selected room. They are always read by cursor, so none is skipped or repeated.

import { ApiError, callApi, getRoomPath } from "./api.js";
import { coalesceCalls, createElement, formatCount, formatTime, getElement } from "./dom.js";
import { createUserLabel, isOwnAddress } from "./state.js";

const PAGE_LIMIT = 50;
/** Beyond this many rows, a timeline that is scrolled to its end is reloaded with only the last page. */
const MAX_ROW_COUNT = 1000;
const MAX_FORWARDED_IDS = 1000;
const FORWARDED_LABEL = "✓✓ left this camp";

const scroller = getElement("scroller");
const list = getElement("timeline");
/** @type {Set<string>} A `forwarded` event may precede the page that has its message. */
const forwardedIds = new Set();
/** @type {{roomId: string, previous?: string, next?: string, unreadId?: string} | undefined} */
let view;

/** @param {Message} message */
export function createMessageRow(message) {
  const sender = { user: message.user, server: message.origin };
  const [isOwn, isUrgent] = [isOwnAddress(sender), message.priority === "urgent"];
  const notes = [
    `sent ${formatTime(message.sent_at_ms)}`,
    message.shown_at_ms === null ? "held" : !isOwn && `arrived ${formatTime(message.shown_at_ms)}`,
    message.recovered && "recovered, may be out of order",
    message.history && "from the room's history",
    message.undecodable && "unreadable",
  ];
  const footer = createElement("small", {}, notes.filter(Boolean).join(" · "));
  if (isOwn && message.forwarded !== undefined && message.shown_at_ms !== null) {
    const isForwarded = message.forwarded || forwardedIds.has(message.message_id);
    footer.append(
      " · ",
      createElement("span", { id: `state-${message.message_id}` }, isForwarded ? FORWARDED_LABEL : "✓ saved"),
    );
    const onclick = () => dispatchEvent(new CustomEvent("show-delivery", { detail: message }));
    if (isUrgent) footer.append(" · ", createElement("button", { className: "link", onclick }, "Who has it?"));
  }
  const badge = isUrgent && createElement("span", { className: "badge urgent" }, "URGENT");
  return createElement(
    "li",
    { className: `message ${message.priority}${isOwn ? " own" : ""}` },
    createElement("div", { className: "sender" }, createUserLabel(sender), badge),
    createElement("p", { className: "body", dir: "auto" }, message.body),
    footer,
  );
}

/** @param {Gap} gap */
function createGapRow(gap) {
  const text = `${gap.origin} lost ${formatCount(gap.message_count, "message")} that may have been in this room.`;
  return createElement("li", { className: "gap" }, text);
}

/** @param {MessagePage} page */
function createRows({ messages, gaps }) {
  const rows = messages.flatMap((message) => {
    const earlierCount = gaps.filter((gap) => gap.shown_at_ms <= (message.shown_at_ms ?? 0)).length;
    return [...gaps.splice(0, earlierCount).map(createGapRow), createMessageRow(message)];
  });
  return [...rows, ...gaps.map(createGapRow)];
}

/** @param {string} messageId */
export function markForwarded(messageId) {
  if (forwardedIds.size >= MAX_FORWARDED_IDS) forwardedIds.clear();
  forwardedIds.add(messageId);
  document.getElementById(`state-${messageId}`)?.replaceChildren(FORWARDED_LABEL);
}

function isScrolledToEnd() {
  return scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < 80;
}

export function scrollToEnd() {
  scroller.scrollTop = scroller.scrollHeight;
}

/** @param {string | undefined} roomId */
export function openTimeline(roomId) {
  view = roomId === undefined ? undefined : { roomId };
  list.replaceChildren();
  for (const id of ["timeline", "load-older", "scroll-down"]) getElement(id).hidden = true;
  loadNewMessages();
}

/**
 * @param {string} roomId
 * @param {string} range
 * @returns {Promise<MessagePage>}
 */
async function fetchPage(roomId, range) {
  try {
    return await callApi("GET", `${getRoomPath(roomId)}/messages?limit=${PAGE_LIMIT}&${range}`);
  } catch (error) {
    if (error instanceof ApiError && error.code === "stale_cursor") openTimeline(view?.roomId);
    throw error;
  }
}

export const loadNewMessages = coalesceCalls(50, async () => {
  const target = view;
  if (!target) return;
  const page = await fetchPage(target.roomId, target.next ? `after=${target.next}` : "before=end");
  if (target !== view) return;
  if (!target.next) {
    target.previous = page.previous;
    getElement("load-older").hidden = !page.has_more;
  } else if (page.has_more) {
    loadNewMessages();
  }
  target.next = page.next;
  target.unreadId = page.messages[page.messages.length - 1]?.message_id ?? target.unreadId;
  const wasAtEnd = isScrolledToEnd();
  list.append(...createRows(page));
  list.hidden = false;
  if (wasAtEnd) scrollToEnd();
  if (wasAtEnd && list.childElementCount > MAX_ROW_COUNT) openTimeline(target.roomId);
  updateReadPosition();
});

const loadOlderMessages = coalesceCalls(0, async () => {
  const target = view;
  if (!target?.previous) return;
  const page = await fetchPage(target.roomId, `before=${target.previous}`);
  if (target !== view) return;
  target.previous = page.previous;
  const distanceFromEnd = scroller.scrollHeight - scroller.scrollTop;
  getElement("load-older").hidden = !page.has_more;
  list.prepend(...createRows(page));
  scroller.scrollTop = scroller.scrollHeight - distanceFromEnd;
});

const updateReadPosition = coalesceCalls(200, async () => {
  const [target, messageId] = [view, view?.unreadId];
  getElement("scroll-down").hidden = !messageId || isScrolledToEnd();
  if (!target || !messageId || document.hidden || !isScrolledToEnd()) return;
  await callApi("PUT", `${getRoomPath(target.roomId)}/read`, { message_id: messageId });
  if (target.unreadId === messageId) target.unreadId = undefined;
});

// Keeps the last visible message in view when a banner or the on-screen keyboard takes space.
let scrollerHeight = 0;
new ResizeObserver(() => {
  scroller.scrollTop += Math.max(0, scrollerHeight - scroller.clientHeight);
  scrollerHeight = scroller.clientHeight;
}).observe(scroller);
scroller.onscroll = document.onvisibilitychange = updateReadPosition;
getElement("load-older").onclick = loadOlderMessages;
getElement("scroll-down").onclick = scrollToEnd;
