// The timeline's scroll position, and which messages the user has seen.

import { requestRender, runAction, store } from "../model/store.js";
import { discardOldEntries, loadLaterMessages, openTimeline } from "../model/timeline.js";
import { markSeen } from "../model/unread.js";
import { addRange, findFirstUncovered } from "../ranges.js";

/** A part of a text counts as seen when it is in view at two consecutive samples, so a fast scroll marks nothing. */
const SAMPLE_INTERVAL_MS = 300;
const END_MARGIN_PX = 80;
/** The spacing above and below a line, which need not be in view. */
const EDGE_TOLERANCE_PX = 3;
/** The fraction of the view that repeats seen text when a text that is taller than the view advances. */
const OVERLAP_FRACTION = 0.15;
/** The space above a message that is scrolled to, which keeps the divider in view. */
const ANCHOR_MARGIN_PX = 40;
/** An urgent message counts as seen only for this long after the user's last input, since the screen may be unattended. */
const IDLE_TIMEOUT_MS = 15_000;

/** @type {Timeline | undefined} The timeline that has been scrolled to its anchor. */
let positionedTimeline;
/** Whether the last row of the history is in view. The view then follows new rows. */
let isAtEnd = true;
/** @type {Map<Element, PixelRange>} The part of each unread row's text that was in view at the last sample. */
let visibleRanges = new Map();
/** @type {WeakMap<Element, PixelRange[]>} The parts of each unread row's text that the user has seen. */
const seenRanges = new WeakMap();
let lastInputAtMs = Date.now();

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
 * Shows the start of an unread message, or the first part of its text that the user has not seen.
 * @param {string} messageId
 */
export function scrollToUnreadText(messageId) {
  const row = findRow(messageId);
  const [text, view] = [row?.querySelector(".body"), row?.closest("#scroller, #held")];
  if (!row || !text || !view) return scrollToMessage(messageId);
  const unseenStart = findFirstUncovered(seenRanges.get(row) ?? [], EDGE_TOLERANCE_PX);
  if (unseenStart > EDGE_TOLERANCE_PX) {
    view.scrollTop += getOffset(text, view) + unseenStart - OVERLAP_FRACTION * view.clientHeight;
    return;
  }
  scrollToMessage(messageId);
  // In a low view, the sender and the earlier texts leave no room for the current one.
  const { start, end } = measureText(row).visibleRange;
  if (start > EDGE_TOLERANCE_PX || end <= EDGE_TOLERANCE_PX) view.scrollTop += getOffset(text, view);
}

/**
 * @param {Element} row
 * @param {Element} scroller
 */
function getOffset(row, scroller) {
  return row.getBoundingClientRect().top - scroller.getBoundingClientRect().top;
}

/**
 * Scrolls toward the end, but moves no unread message out of the top of the view.
 * @param {Element} scroller
 * @param {Timeline} timeline
 */
function followArrivals(scroller, timeline) {
  const rows = [...scroller.querySelectorAll(".message.unread")];
  const row = rows.find((candidate) => measureText(candidate).bottom > scroller.getBoundingClientRect().top);
  const distance = row ? Math.max(0, getOffset(row, scroller) - ANCHOR_MARGIN_PX) : Infinity;
  const isStopped = distance < scroller.scrollHeight - scroller.clientHeight - scroller.scrollTop - 1;
  scroller.scrollTop = isStopped ? scroller.scrollTop + distance : scroller.scrollHeight;
  const rowId = row?.getAttribute("data-id") ?? undefined;
  if (!row) discardOldEntries(timeline);
  else if (isStopped && timeline.firstUnreadId !== rowId) {
    timeline.firstUnreadId = rowId;
    requestRender();
  }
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
  } else {
    const shift = row?.isConnected ? getOffset(row, scroller) - (offset ?? 0) : 0;
    if (shift !== 0) scroller.scrollTop += shift;
    if (isAtEnd) followArrivals(scroller, timeline);
  }
  handleScroll();
}

/**
 * `visibleRange` is relative to the top of the text, and is empty if the text is out of view.
 * @param {Element} row
 */
function measureText(row) {
  const boxes = [row.querySelector(".body"), row.closest("#scroller, #held")];
  const [body, view] = boxes.map((box) => box?.getBoundingClientRect());
  // A text of only control characters has no height.
  const { top, bottom, height } = body?.height ? body : row.getBoundingClientRect();
  const visibleRange = { start: Math.max(0, (view?.top ?? 0) - top), end: Math.min(height, (view?.bottom ?? 0) - top) };
  return { bottom, height, visibleRange };
}

/** @param {Element} row */
function findUnreadMessage(row) {
  const id = row.getAttribute("data-id") ?? "";
  const message = row.closest("#held") ? store.heldMessages.get(id) : store.timeline?.cache.findMessage(id);
  return message?.unread ? message : undefined;
}

// A message is read once every line of its text has been seen.
setInterval(() => {
  const isCovered = document.hidden || document.querySelector("dialog[open]");
  const isIdle = Date.now() - lastInputAtMs > IDLE_TIMEOUT_MS;
  const previousRanges = visibleRanges;
  visibleRanges = new Map();
  for (const row of isCovered ? [] : document.querySelectorAll("#room .message.unread")) {
    const [message, { height, visibleRange }] = [findUnreadMessage(row), measureText(row)];
    if (!message || visibleRange.start >= visibleRange.end || (isIdle && message.priority === "urgent")) continue;
    visibleRanges.set(row, visibleRange);
    const { start, end } = previousRanges.get(row) ?? { start: 0, end: 0 };
    const steadyRange = { start: Math.max(start, visibleRange.start), end: Math.min(end, visibleRange.end) };
    const ranges = addRange(seenRanges.get(row) ?? [], steadyRange);
    seenRanges.set(row, ranges);
    if (findFirstUncovered(ranges, EDGE_TOLERANCE_PX) >= height - EDGE_TOLERANCE_PX) markSeen(message);
  }
}, SAMPLE_INTERVAL_MS);

for (const type of ["pointerdown", "pointerup", "keydown", "wheel", "click", "hashchange"])
  addEventListener(type, () => (lastInputAtMs = Date.now()), { capture: true, passive: true });

// The on-screen keyboard shrinks the view.
addEventListener("resize", requestRender);
