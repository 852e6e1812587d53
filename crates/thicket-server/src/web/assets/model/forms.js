// The forms of the user's rooms, and the answers that the user is filling in.

import { ApiError, callApi, getRoomPath } from "../api.js";
import { DRAFT_KEY_PREFIX, isSessionCurrent } from "../session.js";
import { language } from "../strings.js";
import { createRefresher } from "./refresh.js";
import { createIdempotencyKey } from "./relations.js";
import { formatAddress, store } from "./store.js";

/** @type {Set<() => void>} The refreshers of the open views. */
export const formListeners = new Set();

export async function loadForms() {
  const requestNumber = ++requestCount;
  const { forms } = await callApi("GET", "forms");
  if (requestNumber > appliedRequestNumber) [store.forms, appliedRequestNumber] = [forms, requestNumber];
}

let requestCount = 0;
/** That of the list in the store. The responses to earlier requests are ignored. */
let appliedRequestNumber = 0;
const refreshFormList = createRefresher(1000, loadForms);

export function refreshFormViews() {
  formListeners.forEach((refresh) => refresh());
}

export function refreshForms() {
  refreshFormList();
  refreshFormViews();
}

/** @param {string} roomId */
export function listForms(roomId) {
  return store.forms.filter((form) => form.room === roomId);
}

/**
 * Returns the latest version of `form` that the page has.
 * @param {Form} form
 */
export function getLatestForm(form) {
  return listForms(form.room).find(({ name }) => name === form.name) ?? form;
}

/** @param {Form} form */
export function getFormPath(form) {
  return `${getRoomPath(form.room)}/forms/${encodeURIComponent(form.name)}`;
}

/** @param {Label} label */
export function selectLabel(label) {
  return label[language] ?? label.und ?? label.en ?? Object.values(label)[0] ?? "";
}

/**
 * Returns the value of `field` in `answer` as the user would type it.
 * @param {FormAnswer | undefined} answer
 * @param {FormField} field
 */
export function getInputText(answer, { name }) {
  const value = answer && Object.hasOwn(answer.values, name) ? answer.values[name] : "";
  return Array.isArray(value) ? value.map((degrees) => degrees.toFixed(5)).join(", ") : String(value);
}

/**
 * Input that is kept across closed dialogs and reloads, until it is removed or its user signs out.
 * @template T
 */
export class StoredInput {
  /** @param {...(string | number)} keyParts */
  constructor(...keyParts) {
    this.key = [DRAFT_KEY_PREFIX + formatAddress(store.identity), ...keyParts].join(" ");
  }

  /** @returns {T | null} */
  load() {
    return JSON.parse(localStorage.getItem(this.key) ?? "null");
  }

  /** @param {T} value */
  save(value) {
    if (isSessionCurrent()) localStorage.setItem(this.key, JSON.stringify(value));
  }

  remove() {
    localStorage.removeItem(this.key);
  }
}

/** What the user has typed for one period or record. It is kept until the server has saved it. */
export class AnswerDraft {
  /**
   * @param {Form} form
   * @param {string} target A path below the form's: that of a period or a record, or `records` for a new one.
   */
  constructor(form, target) {
    this.form = form;
    this.target = target;
    /** @type {StoredInput<Record<string, string>>} A changed form may give a field another meaning. */
    this.values = new StoredInput(form.room, form.version, target);
    /** @type {StoredInput<{body: object, idempotencyKey: string}>} */
    this.attempt = new StoredInput(form.room, form.name, "attempt");
  }

  discard() {
    [this.values, this.attempt].forEach((input) => input.remove());
  }

  /** Whether the server may have saved a new record without the page having learned of it. */
  get hasUnansweredAttempt() {
    return this.target === "records" && this.attempt.load() !== null;
  }

  /**
   * Sends `body` as a new record, unless an earlier attempt had no answer. It then repeats that one, and corrects its record.
   * @param {object} body
   */
  async addRecord(body) {
    const path = `${getFormPath(this.form)}/records`;
    const attempt = this.attempt.load() ?? { body, idempotencyKey: createIdempotencyKey() };
    const isChanged = JSON.stringify(attempt.body) !== JSON.stringify(body);
    this.attempt.save(attempt);
    let record;
    try {
      ({ record } = await callApi("POST", path, attempt.body, { "Idempotency-Key": attempt.idempotencyKey }));
    } catch (error) {
      // The server looks the key up before it gives one of these refusals.
      const isRefused = error instanceof ApiError && ["invalid_request", "busy", "conflict"].includes(error.code);
      if (isRefused) this.attempt.remove();
      if (!isRefused || !isChanged) throw error;
      await this.addRecord(body);
      return;
    }
    if (isChanged) await callApi("PUT", `${path}/${record}`, body);
  }

  /** @param {Record<string, string>} values */
  async send(values) {
    const body = { version: this.form.version, values };
    if (this.target === "records") {
      await this.addRecord(body);
      this.attempt.remove();
    } else await callApi("PUT", `${getFormPath(this.form)}/${this.target}`, body);
    this.values.remove();
    refreshForms();
  }
}
