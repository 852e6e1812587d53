// What the user has read, and where the next unread message is.

import { callApi, getRoomPath } from "../api.js";
import { coalesceCalls } from "../scheduling.js";
import { requestRender, store } from "./store.js";

const SCAN_PAGE_LIMIT = 200;
/** Keeps a request below the server's limit of 64 KiB. */
const MAX_MARK_COUNT = 1000;

/** @type {Map<string, Set<string>>} The messages that were seen and are not yet marked on the server, by room ID. */
const seenIds = new Map();

/** @param {Message} message */
export function markSeen(message) {
  message.unread = false;
  seenIds.set(message.room, (seenIds.get(message.room) ?? new Set()).add(message.message_id));
  flushReadMarks();
  requestRender();
}

export const flushReadMarks = coalesceCalls(300, async () => {
  // The other messages of the same viewport are marked in this task too.
  await Promise.resolve();
  const requests = [...seenIds].map(async ([roomId, ids]) => {
    const messageIds = [...ids].slice(0, MAX_MARK_COUNT);
    if (messageIds.length > 0 && store.rooms.get(roomId)?.membership === "joined")
      await callApi("PUT", `${getRoomPath(roomId)}/read`, { message_ids: messageIds });
    messageIds.forEach((id) => ids.delete(id));
    if (ids.size > 0) flushReadMarks();
  });
  await Promise.all(requests);
});

/**
 * Returns the ID of the first message that the user has not seen. It does not wait for the read marks, which a server
 * with a full disk cannot store, but skips their messages.
 * @param {string} roomId
 * @param {boolean} isUrgentOnly
 * @returns {Promise<string | undefined>}
 */
export async function findUnreadMessage(roomId, isUrgentOnly) {
  // A mark that is confirmed during the request may be missing from its response.
  const skippedIds = new Set(seenIds.get(roomId));
  const isSeen = (/** @type {string} */ id) => skippedIds.has(id) || seenIds.get(roomId)?.has(id);
  const unread = await callApi("GET", `${getRoomPath(roomId)}/unread`);
  const firstId = (isUrgentOnly ? unread.first_urgent_message_id : unread.first_message_id) ?? undefined;
  if (!firstId || !isSeen(firstId)) return firstId;
  const isUnread = (/** @type {Message} */ message) =>
    message.unread && !isSeen(message.message_id) && (!isUrgentOnly || message.priority === "urgent");
  /** @type {Record<string, string> | undefined} */
  let range = { around: firstId };
  while (range) {
    const query = new URLSearchParams({ limit: `${SCAN_PAGE_LIMIT}`, ...range });
    /** @type {MessagePage} */
    const page = await callApi("GET", `${getRoomPath(roomId)}/messages?${query}`);
    const message = page.messages.find(isUnread);
    if (message) return message.message_id;
    range = page.later ? { later: page.later } : undefined;
  }
  return [...store.heldMessages.values()].find((message) => message.room === roomId && isUnread(message))?.message_id;
}
