// The client of the HTTP API.

import { createParser } from "./libraries.js";
import { store } from "./model/store.js";
import { checkSession, endSession, isSessionCurrent, token } from "./session.js";
import { getText, hasString } from "./strings.js";

const TIMEOUT_MS = 40_000;
/** The server allows a request's body 120 s. */
const UPLOAD_TIMEOUT_MS = 150_000;
/** The server sends a keep-alive comment after 15 s of silence. */
const STREAM_TIMEOUT_MS = 18_000;
const RESTART_REASON = "restart";

/** @type {Set<AbortController>} Those of the `GET` requests in progress. */
const readControllers = new Set();

/** Its message is in the user's language. The server's own message is for programmers, and is kept as the cause. */
export class ApiError extends Error {
  /**
   * @param {{error: string, reason?: string, message?: string, retry_after_s?: number, field?: string,
   *   refusal?: Record<string, string | number>}} body
   */
  constructor(body) {
    const key = [`error.${body.reason}`, `error.${body.error}`].find(hasString) ?? "error.unavailable";
    super(getText(key, { seconds: body.retry_after_s ?? 0 }), { cause: body.message });
    this.code = body.error;
    this.reason = body.reason;
    this.field = body.field;
    this.refusal = body.refusal;
  }
}

/** @returns {never} */
function throwNoAnswer() {
  throw new ApiError({ error: "no_answer" });
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function sendRequest(path, options) {
  checkSession();
  // A request that a view started before the session ended must not carry its token.
  if (token !== null && !isSessionCurrent() && path !== "login") throw new ApiError({ error: "unauthorized" });
  const headers = { ...options.headers, Authorization: `Bearer ${token}` };
  const response = await fetch(`v1/${path}`, { ...options, headers }).catch(throwNoAnswer);
  if (response.status === 401) endSession();
  if (!response.ok) throw new ApiError(await response.json().catch(throwNoAnswer));
  return response;
}

/**
 * @param {string} method
 * @param {string} path Relative to `/v1/`.
 * @param {object} [body] A `Blob` is sent as it is, and anything else as JSON.
 * @param {Record<string, string>} [headers]
 * @param {AbortController} [controller] Aborts the request.
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body, headers, controller = new AbortController()) {
  const timer = setTimeout(() => controller.abort(), body instanceof Blob ? UPLOAD_TIMEOUT_MS : TIMEOUT_MS);
  if (method === "GET") readControllers.add(controller);
  try {
    const response = await sendRequest(path, {
      method,
      headers,
      body: body instanceof Blob ? body : JSON.stringify(body),
      signal: controller.signal,
    });
    return response.status === 204 ? null : await response.json().catch(throwNoAnswer);
  } catch (error) {
    if (controller.signal.reason === RESTART_REASON) return callApi(method, path, body, headers);
    throw error;
  } finally {
    clearTimeout(timer);
    readControllers.delete(controller);
  }
}

/** Repeats the `GET` requests in progress on new connections, since theirs may have died silently. */
export function restartReads() {
  readControllers.forEach((controller) => controller.abort(RESTART_REASON));
}

/**
 * Returns the reply to a `GET` request for a few kilobytes.
 * @param {string} path
 */
export async function fetchContent(path) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), TIMEOUT_MS);
  return (await sendRequest(path, { signal: controller.signal })).blob().catch(throwNoAnswer);
}

/**
 * Saves the reply to a `GET` request as a file. A link cannot send a token.
 * @param {string} path
 * @param {string} fileName
 */
export async function downloadFile(path, fileName) {
  const content = await (await sendRequest(path, {})).blob().catch(throwNoAnswer);
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(content), download: fileName });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), TIMEOUT_MS);
}

/** @param {string} roomId That of a seeded room is its name, which the server refuses if the user has another such room. */
export function getPathId(roomId) {
  return store.rooms.get(roomId)?.path_id ?? roomId;
}

/** @param {string} roomId */
export function getRoomPath(roomId) {
  return `rooms/${encodeURIComponent(getPathId(roomId))}`;
}

/** @param {Pick<Message, "room" | "message_id">} message */
export function getMessagePath({ room, message_id: id }) {
  return `${getRoomPath(room)}/messages/${id}`;
}

/**
 * Passes each server-sent event to `handleEvent` until the stream ends, stalls, or `controller` aborts it.
 * `EventSource` cannot send a token.
 * @param {AbortController} controller
 * @param {(type: string, data: unknown) => void} handleEvent
 */
export async function readEvents(controller, handleEvent) {
  const startTimer = () => setTimeout(() => controller.abort(), STREAM_TIMEOUT_MS);
  const parser = createParser({ onEvent: ({ event, data }) => handleEvent(event ?? "message", JSON.parse(data)) });
  let timer = startTimer();
  try {
    const response = await sendRequest("events?notices=true", { signal: controller.signal });
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
      clearTimeout(timer);
      timer = startTimer();
      parser.feed(chunk.value);
    }
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}
