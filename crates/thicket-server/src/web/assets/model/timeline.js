// The loaded part of the selected room's history.
//
// History pages extend it at either end. New arrivals are read by cursor, so none is missed, and each is inserted
// where its `order` puts it, which may be above messages that arrived earlier.

import { ApiError, callApi, getRoomPath } from "../api.js";
import { isMessage, MessageCache } from "./message_cache.js";
import { createRefresher } from "./refresh.js";
import { requestRender, store } from "./store.js";
import { findUnreadMessage } from "./unread.js";

const PAGE_LIMIT = 50;
/** The most entries that are kept while the user stays at the end of the history. */
const MAX_ENTRY_COUNT = 500;
const MAX_FORWARDED_ID_COUNT = 1000;

/** @type {Set<string>} A `forwarded` event may precede the page that has its message. */
const forwardedIds = new Set();
let openedCount = 0;

/** @param {Message | Gap} entry */
export function getEntryId(entry) {
  return isMessage(entry) ? entry.message_id : `gap-${entry.first_message_id}`;
}

/**
 * Returns the entries of the loaded part, in the room's order.
 * @param {Timeline} timeline
 */
export function listEntries({ cache, start, end }) {
  return [...cache.entries.values()]
    .filter((entry) => !(isMessage(entry) && entry.withdrawn && entry.corrects))
    .filter(({ order }) => (!start || order >= start.order) && (!end || order <= end.order))
    .sort((first, second) => (first.order < second.order ? -1 : 1));
}

/**
 * @param {string | undefined} roomId
 * @param {string} [anchor] A message ID, or `end`. The default is the first unread message.
 */
export function openTimeline(roomId, anchor) {
  const firstUnreadId = roomId === store.timeline?.roomId ? store.timeline?.firstUnreadId : undefined;
  store.timeline?.refresh.stop();
  store.timeline?.cache.refreshOutdated.stop();
  /** @type {Timeline | undefined} */
  const timeline = roomId
    ? {
        roomId,
        id: ++openedCount,
        cache: new MessageCache(),
        refresh: createRefresher(50, async () => timeline && (timeline.next ? loadArrivals : loadFirstPage)(timeline)),
        anchorId: anchor,
        firstUnreadId,
        hasEarlier: false,
        isFetchingEarlier: false,
      }
    : undefined;
  store.timeline = timeline;
  requestRender();
  loadNewMessages();
}

/**
 * @param {Timeline} timeline
 * @param {Record<string, string>} range
 * @returns {Promise<MessagePage & {orders: string[]}>} `orders` has the order of each entry, ascending.
 */
async function loadPage(timeline, range) {
  const query = new URLSearchParams({ limit: `${PAGE_LIMIT}`, ...range });
  const { changeCount } = timeline.cache;
  /** @type {MessagePage} */
  const page = await callApi("GET", `${getRoomPath(timeline.roomId)}/messages?${query}`).catch((error) => {
    const isStale = error instanceof ApiError && ["stale_cursor", "not_found"].includes(error.code);
    if (isStale && timeline === store.timeline && range.before !== "end") openTimeline(timeline.roomId, "end");
    throw error;
  });
  const gaps = [...page.gaps, ...page.disk_losses];
  gaps.forEach((gap) => timeline.cache.entries.set(getEntryId(gap), gap));
  page.messages.forEach((message) => timeline.cache.addEntry(message, changeCount));
  page.messages.forEach((message) => store.heldMessages.delete(message.message_id));
  timeline.hasEarlier = page.has_earlier;
  timeline.isFetchingEarlier = page.fetching_earlier;
  return { ...page, orders: [...page.messages, ...gaps].map((entry) => entry.order).sort() };
}

/**
 * @param {Timeline} timeline
 * @param {Awaited<ReturnType<typeof loadPage>>} page
 */
function extendStart(timeline, { has_more: hasMore, orders, previous }) {
  timeline.start = hasMore ? { order: orders[0], cursor: previous } : undefined;
}

/**
 * @param {Timeline} timeline
 * @param {Awaited<ReturnType<typeof loadPage>>} page
 */
function extendEnd(timeline, { orders, later }) {
  timeline.end = later ? { order: orders[orders.length - 1], cursor: later } : undefined;
}

/** @param {Timeline} timeline */
async function loadFirstPage(timeline) {
  if (timeline.anchorId === undefined) {
    timeline.firstUnreadId = await findUnreadMessage(timeline.roomId, false);
    timeline.anchorId = timeline.firstUnreadId ?? "end";
  }
  const page = await loadPage(
    timeline,
    timeline.anchorId === "end" ? { before: "end" } : { around: timeline.anchorId },
  );
  extendStart(timeline, page);
  extendEnd(timeline, page);
  timeline.next = page.next;
}

/** @param {Timeline} timeline */
async function loadArrivals(timeline) {
  const page = await loadPage(timeline, { after: `${timeline.next}` });
  const correctedIds = [...page.messages, ...page.previews].map((message) => message.corrects);
  const acknowledgedIds = page.acknowledgements.map((batch) => batch.acknowledges);
  timeline.cache.recordChanges([...correctedIds, ...acknowledgedIds], page.withdrawals);
  timeline.next = page.next;
  if (page.has_more) timeline.refresh();
}

export function loadNewMessages() {
  store.timeline?.refresh();
}

/** @param {Timeline} timeline */
export async function loadOlderMessages(timeline) {
  if (timeline.start) {
    extendStart(timeline, await loadPage(timeline, { before: timeline.start.cursor }));
  } else {
    await callApi("POST", `${getRoomPath(timeline.roomId)}/history`);
    timeline.isFetchingEarlier = true;
  }
}

/** @param {Timeline} timeline */
export async function loadLaterMessages(timeline) {
  if (timeline.end) extendEnd(timeline, await loadPage(timeline, { later: timeline.end.cursor }));
}

/**
 * Bounds the memory of a page that stays open. Call it only while the end of the history is in view.
 * @param {Timeline} timeline
 */
export function discardOldEntries(timeline) {
  if (timeline.cache.entries.size > MAX_ENTRY_COUNT && !timeline.end) openTimeline(timeline.roomId, "end");
}

/** @param {Message} message */
export function isForwarded(message) {
  return message.forwarded || forwardedIds.has(message.message_id);
}

/** @param {string} messageId */
export function markForwarded(messageId) {
  const entry = store.timeline?.cache.findMessage(messageId) ?? store.heldMessages.get(messageId);
  if (entry) entry.forwarded = true;
  if (forwardedIds.size >= MAX_FORWARDED_ID_COUNT) forwardedIds.clear();
  forwardedIds.add(messageId);
  requestRender();
}

/** `forwarded` events are not replayed, so this asks for the ones that a closed stream has missed. */
export function refreshForwardedFlags() {
  const cache = store.timeline?.cache;
  for (const message of cache?.listMessages() ?? []) {
    if (message.forwarded === false && message.user === store.identity.user) cache?.markOutdated(message);
  }
}

/**
 * @param {Timeline} timeline
 * @param {() => boolean} confirmUrgent Is called if that would mark an urgent message which the user has not seen.
 */
export async function markAllRead(timeline, confirmUrgent) {
  const cursor = timeline.next;
  // The counts of the room list may be older than `cursor`.
  if ((await findUnreadMessage(timeline.roomId, true)) && !confirmUrgent()) return;
  await callApi("PUT", `${getRoomPath(timeline.roomId)}/read`, { cursor });
  if (timeline === store.timeline) openTimeline(timeline.roomId, "end");
}
