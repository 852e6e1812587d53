// Keeps loaded messages current as corrections, withdrawals and acknowledgements arrive.
//
// A response may be older than a change that has already been reported. So each request notes `changeCount`, and a
// message that has changed since then is loaded again.

import { ApiError, callApi, getMessagePath } from "../api.js";
import { createRefresher } from "./refresh.js";

/** Leaves some of the browser's six connections to the other requests. */
const MAX_CONCURRENT_REQUEST_COUNT = 3;

/**
 * @param {Message | Gap} entry
 * @returns {entry is Message}
 */
export function isMessage(entry) {
  return "message_id" in entry;
}

/**
 * Returns the IDs of the messages whose changes affect `message`.
 * @param {Message} message
 */
function listVersionIds({ message_id: id, corrects, corrections = [] }) {
  return [id, corrects ?? id, ...corrections.map((correction) => correction.message_id)];
}

export class MessageCache {
  /** @type {Map<string, Message | Gap>} The rows on display, by ID. */
  entries = new Map();
  /** @type {Map<string, Message | null | undefined>} The other messages that entries refer to, by ID. One is `undefined` while it loads, and `null` if the server lacks it. */
  targets = new Map();
  changeCount = 0;
  /** The `changeCount` at which any message may have changed. */
  lastMissedChange = 0;
  /** @type {Map<string, number>} The `changeCount` of each message's last change, by ID. */
  lastChanges = new Map();
  /** @type {Map<string, Withdrawal>} By the ID of each message that they erase. */
  withdrawals = new Map();
  /** @type {Set<Pick<Message, "room" | "message_id">>} The messages to load again. */
  outdated = new Set();

  refreshOutdated = createRefresher(50, async () => {
    const batch = [...this.outdated].slice(0, MAX_CONCURRENT_REQUEST_COUNT);
    await Promise.all(batch.map((reference) => this.refreshMessage(reference)));
    if (this.outdated.size > 0) this.refreshOutdated();
  });

  listMessages() {
    return [...this.entries.values(), ...this.targets.values()].flatMap((entry) =>
      entry && isMessage(entry) ? [entry] : [],
    );
  }

  /** @param {string} id */
  findMessage(id) {
    const entry = this.entries.get(id);
    return entry && isMessage(entry) ? entry : this.targets.get(id);
  }

  /**
   * @param {Message} message
   * @returns {Message}
   */
  applyWithdrawals(message) {
    const withdrawal = this.withdrawals.get(message.message_id);
    if (withdrawal) return { ...message, body: "", corrections: [], unread: false, withdrawn: true, withdrawal };
    return { ...message, corrections: message.corrections?.filter(({ message_id: id }) => !this.withdrawals.has(id)) };
  }

  /** @param {Message} message */
  replaceMessage(message) {
    for (const map of [this.entries, this.targets]) {
      if (map.has(message.message_id)) map.set(message.message_id, this.applyWithdrawals(message));
    }
  }

  /**
   * @param {Message} message
   * @param {number} changeCount Its value before `message` was requested.
   */
  hasChangedSince(message, changeCount) {
    return listVersionIds(message).some(
      (id) => Math.max(this.lastChanges.get(id) ?? 0, this.lastMissedChange) > changeCount,
    );
  }

  /**
   * @param {Message} message
   * @param {number} changeCount Its value before `message` was requested.
   */
  addEntry(message, changeCount) {
    const isOutdated = this.hasChangedSince(message, changeCount);
    if (isOutdated) this.markOutdated(message);
    if (isOutdated && this.entries.has(message.message_id)) return;
    this.entries.set(message.message_id, this.applyWithdrawals(message));
  }

  /**
   * Starts loading a message, unless it is known.
   * @param {Pick<Message, "room" | "message_id">} reference
   */
  addTarget(reference) {
    if (this.entries.has(reference.message_id) || this.targets.has(reference.message_id)) return;
    this.targets.set(reference.message_id, undefined);
    this.markOutdated(reference);
  }

  /** @param {Pick<Message, "room" | "message_id">} reference */
  markOutdated({ room, message_id: id }) {
    for (const other of this.outdated) if (other.message_id === id) this.outdated.delete(other);
    this.outdated.add({ room, message_id: id });
    this.refreshOutdated();
  }

  /** @param {Pick<Message, "room" | "message_id">} reference An element of `outdated`. */
  async refreshMessage(reference) {
    const { changeCount } = this;
    /** @type {Message | null} */
    const message = await callApi("GET", getMessagePath(reference)).catch((error) => {
      if (error instanceof ApiError && error.code === "not_found") return null;
      throw error;
    });
    const [id, previous] = [reference.message_id, this.findMessage(reference.message_id)];
    // `markOutdated` replaces `reference` if the message changes during the request.
    if (!this.outdated.delete(reference)) return;
    if (message && this.hasChangedSince(message, changeCount)) this.markOutdated(reference);
    // The server may not have the user's last read marks yet.
    else if (message) this.replaceMessage({ ...message, unread: previous?.unread && message.unread });
    else if (!previous) this.targets.set(id, null);
  }

  /**
   * @param {(string | undefined)[]} ids The messages that have been corrected or acknowledged.
   * @param {Withdrawal[]} [withdrawals]
   */
  recordChanges(ids, withdrawals = []) {
    const previousCount = this.changeCount++;
    for (const withdrawal of withdrawals) {
      [withdrawal.withdraws, ...withdrawal.correction_ids].forEach((id) => this.withdrawals.set(id, withdrawal));
    }
    for (const id of [...ids, ...withdrawals.map((withdrawal) => withdrawal.withdraws)]) {
      if (id) this.lastChanges.set(id, this.changeCount);
    }
    for (const message of this.listMessages()) {
      if (!this.hasChangedSince(message, previousCount)) continue;
      this.replaceMessage(message);
      this.markOutdated(message);
    }
  }

  recordMissedChanges() {
    this.lastMissedChange = ++this.changeCount;
    this.listMessages().forEach((message) => this.markOutdated(message));
  }
}
