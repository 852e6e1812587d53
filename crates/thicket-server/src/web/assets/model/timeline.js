// The loaded part of the selected room's history.
//
// History pages extend it at either end. New arrivals are read by cursor, so none is missed, and each is inserted
// where its `order` puts it, which may be above messages that arrived earlier.

import { ApiError, callApi, getRoomPath } from "../api.js";
import { coalesceCalls } from "../scheduling.js";
import { applyRelations, applyWithdrawal } from "./relations.js";
import { requestRender, store } from "./store.js";

const PAGE_LIMIT = 50;
/** The most entries that are kept while the user stays at the end of the history. */
const MAX_ENTRY_COUNT = 500;
const MAX_FORWARDED_ID_COUNT = 1000;

/** @type {Set<string>} A `forwarded` event may precede the page that has its message. */
const forwardedIds = new Set();
/** @type {Map<string, Set<string>>} The messages that were seen and are not yet marked on the server, by room ID. */
const seenIds = new Map();

/**
 * @param {Message | Gap} entry
 * @returns {entry is Message}
 */
export function isMessage(entry) {
  return "message_id" in entry;
}

/** @param {Message | Gap} entry */
export function getEntryId(entry) {
  return isMessage(entry) ? entry.message_id : `gap-${entry.first_message_id}`;
}

/**
 * Returns the entries of the loaded part, in the room's order.
 * @param {Timeline} timeline
 */
export function listEntries({ entries, start, end }) {
  return [...entries.values()]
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
  store.timeline = roomId
    ? {
        roomId,
        entries: new Map(),
        targets: new Map(),
        withdrawals: new Map(),
        anchorId: anchor,
        firstUnreadId,
        hasEarlier: false,
        isFetchingEarlier: false,
      }
    : undefined;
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
  /** @type {MessagePage} */
  const page = await callApi("GET", `${getRoomPath(timeline.roomId)}/messages?${query}`).catch((error) => {
    const isStale = error instanceof ApiError && ["stale_cursor", "not_found"].includes(error.code);
    if (isStale && timeline === store.timeline && range.before !== "end") openTimeline(timeline.roomId, "end");
    throw error;
  });
  const entries = [
    ...page.messages.map((message) => applyWithdrawal(timeline, message)),
    ...page.gaps,
    ...page.disk_losses,
  ];
  entries.forEach((entry) => timeline.entries.set(getEntryId(entry), entry));
  page.messages.forEach((message) => store.heldMessages.delete(message.message_id));
  timeline.hasEarlier = page.has_earlier;
  timeline.isFetchingEarlier = page.fetching_earlier;
  return { ...page, orders: entries.map((entry) => entry.order).sort() };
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

/**
 * @param {string} roomId
 * @returns {Promise<{first_message_id: string | null, first_urgent_message_id: string | null}>}
 */
export async function findUnreadMessages(roomId) {
  await sendReadMarks();
  return callApi("GET", `${getRoomPath(roomId)}/unread`);
}

/** @param {Timeline} timeline */
async function loadFirstPage(timeline) {
  if (timeline.anchorId === undefined) {
    timeline.firstUnreadId = (await findUnreadMessages(timeline.roomId)).first_message_id ?? undefined;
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

export const loadNewMessages = coalesceCalls(50, async () => {
  const { timeline } = store;
  if (!timeline) return;
  if (timeline.next) {
    const page = await loadPage(timeline, { after: timeline.next });
    await applyRelations(timeline, page);
    timeline.next = page.next;
    if (page.has_more) loadNewMessages();
  } else {
    await loadFirstPage(timeline);
  }
  requestRender();
});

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
  if (timeline.entries.size > MAX_ENTRY_COUNT && !timeline.end) openTimeline(timeline.roomId, "end");
}

/** @param {Message} message */
export function isForwarded(message) {
  return message.forwarded || forwardedIds.has(message.message_id);
}

/** @param {string} messageId */
export function markForwarded(messageId) {
  const entry = store.timeline?.entries.get(messageId) ?? store.heldMessages.get(messageId);
  if (entry && isMessage(entry)) entry.forwarded = true;
  if (forwardedIds.size >= MAX_FORWARDED_ID_COUNT) forwardedIds.clear();
  forwardedIds.add(messageId);
  requestRender();
}

/** `forwarded` events are not replayed, so this asks for the ones that a closed stream has missed. */
export const refreshForwardedFlags = coalesceCalls(0, async () => {
  for (const entry of [...(store.timeline?.entries.values() ?? [])]) {
    if (!isMessage(entry) || entry.forwarded !== false || entry.user !== store.identity.user) continue;
    const message = await callApi("GET", `${getRoomPath(entry.room)}/messages/${entry.message_id}`);
    if (message.forwarded) markForwarded(entry.message_id);
  }
});

/** @param {Message} message */
export function markSeen(message) {
  message.unread = false;
  seenIds.set(message.room, (seenIds.get(message.room) ?? new Set()).add(message.message_id));
  flushReadMarks();
  requestRender();
}

async function sendReadMarks() {
  for (const [roomId, ids] of seenIds) {
    const messageIds = [...ids];
    if (messageIds.length > 0 && store.rooms.get(roomId)?.membership === "joined")
      await callApi("PUT", `${getRoomPath(roomId)}/read`, { message_ids: messageIds });
    messageIds.forEach((id) => ids.delete(id));
  }
}

export const flushReadMarks = coalesceCalls(300, async () => {
  // The other messages of the same viewport are marked in this task too.
  await Promise.resolve();
  await sendReadMarks();
});

/** @param {Timeline} timeline */
export async function markAllRead(timeline) {
  await callApi("PUT", `${getRoomPath(timeline.roomId)}/read`, { cursor: timeline.next });
  openTimeline(timeline.roomId, "end");
}
