// A draft is kept, across reloads too, until the server has saved it.

import { ApiError, callApi, getRoomPath } from "../api.js";
import { DRAFT_KEY_PREFIX, isSessionCurrent, token } from "../session.js";
import { getText } from "../strings.js";
import { createIdempotencyKey } from "./relations.js";
import { formatAddress, store } from "./store.js";

/** Tells this session from earlier ones. A server that loses its disk, and so its idempotency keys, also loses every token. */
const SESSION_TAG = token?.slice(-8);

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
 * Text that is deleted or overwritten ends its attempt, so the same words can later be sent as another message.
 * @param {Room} room
 * @param {string} body
 * @param {boolean} isOverwritten Whether one input has replaced the whole text.
 */
export function editDraft(room, body, isOverwritten) {
  const text = collapseWhitespace(body);
  const isNewMessage = text === "" || (isOverwritten && text !== collapseWhitespace(loadDraft(room).body));
  updateDraft(room, isNewMessage ? { body, attempt: undefined } : { body });
}

/**
 * Records that nothing was saved under `idempotencyKey`. The refusal may have ended the session.
 * @param {string} draftKey
 * @param {string} idempotencyKey
 */
function recordRefusal(draftKey, idempotencyKey) {
  /** @type {Partial<Draft>} */
  const draft = JSON.parse(localStorage.getItem(draftKey) ?? "{}");
  if (draft.attempt?.idempotencyKey !== idempotencyKey) return;
  delete draft.attempt.unansweredIn;
  localStorage.setItem(draftKey, JSON.stringify(draft));
}

/**
 * Sends the draft as it is now. One that differs from its attempt only in whitespace or priority has the attempt's key,
 * so the server saves only one of them, and answers `conflict` to the other.
 * @param {Room} room
 */
export async function sendDraft(room) {
  const { body, isUrgent, replyTo, attempt: previous } = loadDraft(room);
  /** @type {Message["priority"]} */
  const priority = isUrgent || room.urgent ? "urgent" : "normal";
  const isRetry =
    previous && previous.replyTo === replyTo && collapseWhitespace(previous.body) === collapseWhitespace(body);
  const attempt = isRetry ? previous : { body, priority, replyTo, idempotencyKey: createIdempotencyKey() };
  const hasPriorityChanged = isRetry && (previous.hasPriorityChanged || previous.priority !== priority);
  const unansweredIn = (isRetry ? previous.unansweredIn : undefined) ?? SESSION_TAG;
  updateDraft(room, { attempt: { ...attempt, hasPriorityChanged, unansweredIn } });
  const headers = {
    "Idempotency-Key": attempt.idempotencyKey,
    "Idempotency-Mode": unansweredIn === SESSION_TAG ? "new" : "confirm",
  };
  const draftKey = getDraftKey(room);
  try {
    await callApi(
      "POST",
      `${getRoomPath(room.room)}/messages`,
      { body: body.trim(), priority, reply_to: replyTo },
      headers,
    );
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    const isRefused = error.code !== "no_answer" && error.code !== "unavailable";
    if (isRefused && !(isRetry && previous.unansweredIn)) recordRefusal(draftKey, attempt.idempotencyKey);
    if (error.code !== "conflict") throw error;
    // Only these two reasons say that the server has saved a message under the attempt's key.
    const isAttemptSaved = isRetry && (error.reason === "key_reused" || error.reason === "withdrawn");
    if (!isAttemptSaved && error.reason !== "possible_duplicate") throw error;
    if (!isAttemptSaved || hasPriorityChanged) {
      updateDraft(room, { attempt: undefined });
      throw isAttemptSaved ? new Error(getText("composer.already_sent")) : error;
    }
  }
  // Another tab may have started a new draft meanwhile, and a tap on Reply may have chosen the next message's target.
  const current = loadDraft(room);
  if (current.body !== body) return updateDraft(room, { attempt: undefined });
  localStorage.removeItem(getDraftKey(room));
  if (current.replyTo !== replyTo) updateDraft(room, { replyTo: current.replyTo });
}
