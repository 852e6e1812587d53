// A draft is kept, across reloads too, until the server has saved it.

import { callApi, getRoomPath } from "../api.js";
import { DRAFT_KEY_PREFIX, isSessionCurrent } from "../session.js";
import { createIdempotencyKey } from "./relations.js";
import { formatAddress, store } from "./store.js";

/** @param {Room} room */
function getDraftKey(room) {
  return `${DRAFT_KEY_PREFIX}${formatAddress(store.identity)}.${room.room}`;
}

/**
 * @param {Room} room
 * @returns {Draft}
 */
export function loadDraft(room) {
  return { body: "", isUrgent: false, ...JSON.parse(localStorage.getItem(getDraftKey(room)) ?? "{}") };
}

/**
 * @param {Room} room
 * @param {Partial<Draft>} changes
 */
export function updateDraft(room, changes) {
  if (isSessionCurrent()) localStorage.setItem(getDraftKey(room), JSON.stringify({ ...loadDraft(room), ...changes }));
}

/** @param {string} text */
function collapseWhitespace(text) {
  return text.trim().replace(/\s+/g, " ");
}

/**
 * A draft that differs from its last attempt only in whitespace repeats that attempt, so it cannot be saved twice.
 * @param {Room} room
 */
export async function sendDraft(room) {
  const { body, isUrgent, replyTo, attempt: previous } = loadDraft(room);
  /** @type {Message["priority"]} */
  const priority = isUrgent || room.urgent ? "urgent" : "normal";
  const isRetry =
    previous?.priority === priority &&
    previous.replyTo === replyTo &&
    collapseWhitespace(previous.body) === collapseWhitespace(body);
  const attempt = isRetry ? previous : { body: body.trim(), priority, replyTo, idempotencyKey: createIdempotencyKey() };
  updateDraft(room, { attempt });
  const headers = { "Idempotency-Key": attempt.idempotencyKey };
  await callApi(
    "POST",
    `${getRoomPath(room.room)}/messages`,
    { body: attempt.body, priority, reply_to: replyTo },
    headers,
  );
  // Another tab may have started a new draft meanwhile.
  if (loadDraft(room).body === body) localStorage.removeItem(getDraftKey(room));
  else updateDraft(room, { attempt: undefined });
}
