// Corrections, withdrawals and acknowledgements of the loaded messages, and the messages that those refer to.

import { ApiError, callApi, getRoomPath } from "../api.js";
import { requestRender, store } from "./store.js";

/** @param {Pick<Message, "room" | "message_id">} message */
export function getMessagePath({ room, message_id: id }) {
  return `${getRoomPath(room)}/messages/${id}`;
}

export function createIdempotencyKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {Message} message */
export function getLatestText(message) {
  return message.corrections?.at(-1)?.body ?? message.body;
}

/**
 * A response that was on its way during a withdrawal may still have the text.
 * @param {Timeline} timeline
 * @param {Message} message
 * @returns {Message}
 */
export function applyWithdrawal(timeline, message) {
  const withdrawal = timeline.withdrawals.get(message.message_id);
  return withdrawal ? { ...message, body: "", corrections: [], unread: false, withdrawn: true, withdrawal } : message;
}

/**
 * Returns the collections of `timeline` that have the message `id`.
 * @param {Timeline} timeline
 * @param {string} id
 */
function listHolders({ entries, targets }, id) {
  return /** @type {Map<string, Message | null | undefined>[]} */ ([entries, targets]).filter((map) => map.has(id));
}

/**
 * @param {Timeline} timeline
 * @param {string} id
 */
async function refreshMessage(timeline, id) {
  const holders = listHolders(timeline, id);
  if (holders.length === 0) return;
  /** @type {Message | null} */
  const message = await callApi("GET", getMessagePath({ room: timeline.roomId, message_id: id })).catch((error) => {
    if (error instanceof ApiError && error.code === "not_found") return null;
    throw error;
  });
  for (const holder of holders) {
    // The server may not have the user's last read marks yet.
    const unread = holder.get(id)?.unread && message?.unread;
    holder.set(id, message ? applyWithdrawal(timeline, { ...message, unread }) : (holder.get(id) ?? null));
  }
}

/**
 * Updates the loaded messages that the new arrivals in `page` refer to.
 * @param {Timeline} timeline
 * @param {MessagePage} page
 */
export async function applyRelations(timeline, page) {
  for (const withdrawal of page.withdrawals) {
    for (const id of [withdrawal.withdraws, ...withdrawal.correction_ids]) {
      timeline.withdrawals.set(id, withdrawal);
      for (const holder of listHolders(timeline, id)) {
        const message = holder.get(id);
        if (message) holder.set(id, applyWithdrawal(timeline, message));
      }
    }
  }
  const corrected = [...page.messages, ...page.previews].map((message) => message.corrects);
  const uncorrected = page.withdrawals.map(({ withdraws }) => findLoadedMessage(timeline, withdraws)?.corrects);
  const acknowledged = page.acknowledgements.map((batch) => batch.acknowledges);
  const originals = new Set([...corrected, ...uncorrected].filter(Boolean));
  const loaded = /** @type {(Message | null | undefined)[]} */ ([
    ...timeline.entries.values(),
    ...timeline.targets.values(),
  ]);
  const corrections = loaded
    .filter((message) => originals.has(message?.corrects))
    .map((message) => message?.message_id);
  const ids = [...new Set([...originals, ...corrections, ...acknowledged])];
  await Promise.all(ids.map((id) => id && refreshMessage(timeline, id)));
}

/**
 * @param {Timeline} timeline
 * @param {string} id
 */
function findLoadedMessage(timeline, id) {
  const message = listHolders(timeline, id)[0]?.get(id);
  return message ?? store.heldMessages.get(id) ?? message;
}

/**
 * Returns the message `id` of the selected room, `null` if the server lacks it, or `undefined` while it is being loaded.
 * @param {string} id
 */
export function findTarget(id) {
  const { timeline } = store;
  if (!timeline) return undefined;
  if (listHolders(timeline, id).length === 0) {
    timeline.targets.set(id, undefined);
    // After a failure, the next render tries again.
    refreshMessage(timeline, id).then(requestRender, () => timeline.targets.delete(id));
  }
  return findLoadedMessage(timeline, id);
}
