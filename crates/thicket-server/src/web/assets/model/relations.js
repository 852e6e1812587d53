// The versions of a corrected message, and the messages that others refer to.

import { store } from "./store.js";

export function createIdempotencyKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {Message} message */
export function getLatestText(message) {
  return message.corrections?.at(-1)?.body ?? message.body;
}

/**
 * Returns the ID of the message that has the text of `getLatestText`.
 * @param {Message} message
 */
export function getLatestId(message) {
  return message.corrections?.at(-1)?.message_id ?? message.message_id;
}

/**
 * Returns the message `id` of the selected room, `null` if the server lacks it, or `undefined` while it is being loaded.
 * @param {string} id
 */
export function findTarget(id) {
  const { timeline } = store;
  if (!timeline) return undefined;
  timeline.cache.addTarget({ room: timeline.roomId, message_id: id });
  const message = timeline.cache.findMessage(id);
  return message ?? store.heldMessages.get(id) ?? message;
}

/**
 * Returns the message whose text the row of `message` shows as current, or `undefined` while it is being loaded.
 * Each version has its own acknowledgements and delivery state.
 * @param {Message} message
 */
export function findLatestVersion(message) {
  return message.corrections?.length ? (findTarget(getLatestId(message)) ?? undefined) : message;
}
