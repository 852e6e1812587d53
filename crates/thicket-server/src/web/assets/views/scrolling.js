// The timeline's scroll position, and which messages the user has seen.

import { requestRender, runAction, store } from "../model/store.js";
import { discardOldEntries, loadLaterMessages, openTimeline } from "../model/timeline.js";
import { markSeen } from "../model/unread.js";

/** An edge of a text counts as seen when it is in view at two consecutive samples, so a fast scroll marks nothing. */
const SAMPLE_INTERVAL_MS = 300;
const END_MARGIN_PX = 80;
/** The spacing above and below a line, which need not be in view. */
const EDGE_TOLERANCE_PX = 3;
/** The fraction of the view by which a text that is taller than the view advances. */
const PAGE_FRACTION = 0.85;
/** The space above a message that is scrolled to, which keeps the divider in view. */
const ANCHOR_MARGIN_PX = 40;

/** @type {Timeline | undefined} The timeline that has been scrolled to its anchor. */
let positionedTimeline;
/** Whether the last row of the history is in view. The view then follows new rows. */
let isAtEnd = true;
/** @type {Map<Element, string[]>} The edges of each unread row's text that were in view at the last sample. */
let visibleEdges = new Map();
/** @type {WeakMap<Element, Set<string>>} The edges of each unread row's text that the user has seen. */
const seenEdges = new WeakMap();

const findScroller = () => document.getElementById("scroller");

/** @param {string} messageId */
function findRow(messageId) {
  return document.querySelector(`#room .message[data-id="${CSS.escape(messageId)}"]`);
}

export function isScrolledToEnd() {
  return isAtEnd;
}

/** @param {Timeline} timeline */
export function getLaterActionName(timeline) {
  return `later ${timeline.id}`;
}

export function handleScroll() {
  const [scroller, { timeline }] = [findScroller(), store];
  if (!scroller || !timeline?.next) return;
  const isNearBottom = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < END_MARGIN_PX;
  // After a failure, the user retries with the button.
  if (isNearBottom && timeline.end && !store.actions.has(getLaterActionName(timeline)))
    runAction(getLaterActionName(timeline), () => loadLaterMessages(timeline));
  if (isAtEnd === (isNearBottom && !timeline.end)) return;
  isAtEnd = !isAtEnd;
  requestRender();
}

/**
 * Loads the part of the history around the message if necessary.
 * @param {string} messageId Or `end`.
 */
export function scrollToMessage(messageId) {
  const [scroller, row, { timeline }] = [findScroller(), findRow(messageId), store];
  if (!scroller || !timeline) return;
  const held = row?.closest("#held");
  if (row && held) held.scrollTop += getOffset(row, held);
  else if (row) scroller.scrollTop += getOffset(row, scroller) - ANCHOR_MARGIN_PX;
  else if (messageId === "end" && !timeline.end) scroller.scrollTop = scroller.scrollHeight;
  else openTimeline(timeline.roomId, messageId);
  handleScroll();
}

/**
 * Shows the start of an unread message, or the next part of one that does not fit into the view.
 * @param {string} messageId
 */
export function scrollToUnreadText(messageId) {
  const row = findRow(messageId);
  const [text, view] = [row?.querySelector(".body"), row?.closest("#scroller, #held")];
  if (!row || !text || !view) return scrollToMessage(messageId);
  const offset = getOffset(text, view);
  const isEndHidden = offset + text.clientHeight > view.clientHeight;
  const isStartSeen = seenEdges.get(row)?.has("top") && offset < view.clientHeight;
  if (isStartSeen && isEndHidden) {
    view.scrollTop += PAGE_FRACTION * view.clientHeight;
    return;
  }
  scrollToMessage(messageId);
  // In a low view, the sender and the earlier texts leave no room for the current one.
  if (!listVisibleEdges(row).includes("top")) view.scrollTop += getOffset(text, view);
}

/**
 * @param {Element} row
 * @param {Element} scroller
 */
function getOffset(row, scroller) {
  return row.getBoundingClientRect().top - scroller.getBoundingClientRect().top;
}

/**
 * Keeps the rows in view where they are while `changePage` inserts others above them.
 * @param {() => void} changePage
 */
export function preserveScrollPosition(changePage) {
  const previousScroller = findScroller();
  const rows = [...(previousScroller?.querySelectorAll(".message") ?? [])];
  const row = previousScroller && rows.find((candidate) => getOffset(candidate, previousScroller) >= 0);
  const offset = row && getOffset(row, previousScroller);
  changePage();
  const [scroller, { timeline }] = [findScroller(), store];
  if (!scroller || !timeline?.next) return;
  if (timeline !== positionedTimeline) {
    positionedTimeline = timeline;
    const anchorRow = findRow(timeline.anchorId ?? "");
    scroller.scrollTop += anchorRow ? getOffset(anchorRow, scroller) - ANCHOR_MARGIN_PX : scroller.scrollHeight;
  } else if (isAtEnd) {
    scroller.scrollTop = scroller.scrollHeight;
    discardOldEntries(timeline);
  } else if (row?.isConnected && getOffset(row, scroller) !== offset) {
    scroller.scrollTop += getOffset(row, scroller) - (offset ?? 0);
  }
  handleScroll();
}

/** @param {Element} row */
function listVisibleEdges(row) {
  const boxes = [row.querySelector(".body"), row.closest("#scroller, #held")];
  const [body, view] = boxes.map((box) => box?.getBoundingClientRect());
  // A text of only control characters has no height.
  const text = body?.height ? body : row.getBoundingClientRect();
  if (!text.height || !view) return [];
  const positions = { top: text.top + EDGE_TOLERANCE_PX, bottom: text.bottom - EDGE_TOLERANCE_PX };
  return Object.entries(positions).flatMap(([edge, y]) => (view.top < y && y < view.bottom ? [edge] : []));
}

// A message is read once both the start and the end of its text have been seen.
setInterval(() => {
  const isCovered = document.hidden || document.querySelector("dialog[open]");
  const rows = isCovered ? [] : [...document.querySelectorAll(".message.unread")];
  const previousEdges = visibleEdges;
  visibleEdges = new Map(rows.map((row) => [row, listVisibleEdges(row)]));
  for (const [row, edges] of visibleEdges) {
    const steadyEdges = edges.filter((edge) => previousEdges.get(row)?.includes(edge));
    const seen = new Set([...(seenEdges.get(row) ?? []), ...steadyEdges]);
    seenEdges.set(row, seen);
    const id = row.getAttribute("data-id") ?? "";
    const message = row.closest("#held") ? store.heldMessages.get(id) : store.timeline?.cache.findMessage(id);
    if (message?.unread && seen.has("top") && seen.has("bottom")) markSeen(message);
  }
}, SAMPLE_INTERVAL_MS);

// The on-screen keyboard shrinks the view.
addEventListener("resize", requestRender);
