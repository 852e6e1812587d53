// The timeline's scroll position, and which messages the user has seen.

import { requestRender, runAction, store } from "../model/store.js";
import { discardOldEntries, isMessage, loadLaterMessages, markSeen, openTimeline } from "../model/timeline.js";

/** A message counts as seen when it is in view at two consecutive samples, so a fast scroll marks nothing. */
const SAMPLE_INTERVAL_MS = 300;
const END_MARGIN_PX = 80;
/** The space above a message that is scrolled to, which keeps the divider in view. */
const ANCHOR_MARGIN_PX = 40;

/** @type {Timeline | undefined} The timeline that has been scrolled to its anchor. */
let positionedTimeline;
/** Whether the last row of the history is in view. The view then follows new rows. */
let isAtEnd = true;
/** @type {Set<string>} */
let visibleIds = new Set();

const findScroller = () => document.getElementById("scroller");

/** @param {string} messageId */
function findRow(messageId) {
  return document.querySelector(`.message[data-id="${CSS.escape(messageId)}"]`);
}

export function isScrolledToEnd() {
  return isAtEnd;
}

export function handleScroll() {
  const [scroller, { timeline }] = [findScroller(), store];
  if (!scroller || !timeline?.next) return;
  const isNearBottom = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < END_MARGIN_PX;
  if (isNearBottom && timeline.end && !store.actions.has("timeline"))
    runAction("timeline", () => loadLaterMessages(timeline));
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
  if (row?.closest("#held")) row.scrollIntoView({ block: "nearest" });
  else if (row) scroller.scrollTop += getOffset(row, scroller) - ANCHOR_MARGIN_PX;
  else if (messageId === "end" && !timeline.end) scroller.scrollTop = scroller.scrollHeight;
  else openTimeline(timeline.roomId, messageId);
  handleScroll();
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
function isInView(row) {
  const [rectangle, view] = [row, row.closest("#scroller, #held") ?? row].map((box) => box.getBoundingClientRect());
  const visibleHeight = Math.min(rectangle.bottom, view.bottom) - Math.max(rectangle.top, view.top);
  return visibleHeight > 0 && visibleHeight >= 0.7 * Math.min(rectangle.height, view.height);
}

setInterval(() => {
  const isCovered = document.hidden || document.querySelector("dialog[open]");
  const rows = isCovered ? [] : [...document.querySelectorAll(".message.unread")];
  const previousIds = visibleIds;
  visibleIds = new Set(rows.filter(isInView).map((row) => row.getAttribute("data-id") ?? ""));
  for (const id of visibleIds) {
    const entry = store.timeline?.entries.get(id) ?? store.heldMessages.get(id);
    if (previousIds.has(id) && entry && isMessage(entry)) markSeen(entry);
  }
}, SAMPLE_INTERVAL_MS);

// The on-screen keyboard shrinks the view.
addEventListener("resize", requestRender);
