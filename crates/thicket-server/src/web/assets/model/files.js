// The state of the files whose messages are on the screen, and the requests that change it.

import { ApiError, callApi, fetchContent, getMessagePath, getRoomPath } from "../api.js";
import { requestRender, store } from "./store.js";

const MAX_FILE_BYTES = 65_536;
const MAX_PHOTO_BYTES = 25_000_000;
const POLL_INTERVAL_MS = 2000;
/** Only the expected wait of a file that nobody has requested changes, or another user requests it. */
const REMOTE_POLL_INTERVAL_MS = 10_000;

/** @type {Map<string, FileEntry>} By message ID. */
const entries = new Map();

/** @param {Message} message */
export function getFileEntry(message) {
  const entry = entries.get(message.message_id) ?? { message, dueAtMs: 0, isLoading: false, changeCount: 0 };
  entries.set(message.message_id, entry);
  return entry;
}

/** @param {Message} message */
export function getActionName(message) {
  return `file ${message.message_id}`;
}

/** @param {Message} message */
export function getContentPath(message) {
  return `${getMessagePath(message)}/file/content`;
}

/** @param {FileEntry} entry */
async function refreshEntry(entry) {
  const { message, changeCount } = entry;
  entry.isLoading = true;
  try {
    /** @type {FileStatus} */
    const status = await callApi("GET", `${getMessagePath(message)}/file`);
    // The user has started or stopped the transfer meanwhile.
    if (entry.changeCount !== changeCount) return;
    // The server may have carried out an action whose reply was lost.
    if (entry.status?.state !== status.state && store.actions.get(getActionName(message))?.error)
      store.actions.delete(getActionName(message));
    entry.status = status;
    if (status.state === "stored" && message.file?.photo && !entry.url) {
      const content = await fetchContent(getContentPath(message));
      if (entries.get(message.message_id) === entry) entry.url = URL.createObjectURL(content);
    }
    entry.error = undefined;
  } catch (error) {
    entry.error = error instanceof Error ? error.message : String(error);
  } finally {
    const isIdle = entry.status?.state === "remote" || entry.status?.state === "stored";
    entry.dueAtMs = performance.now() + (isIdle && !entry.error ? REMOTE_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
    entry.isLoading = false;
    requestRender();
  }
}

/**
 * Refreshes the entries of `visibleIds` that are due, and forgets those that are not among `renderedIds`.
 * @param {Set<string>} renderedIds
 * @param {Set<string>} visibleIds
 */
export function refreshFiles(renderedIds, visibleIds) {
  for (const [id, entry] of entries) {
    if (!renderedIds.has(id)) {
      if (entry.url) URL.revokeObjectURL(entry.url);
      entries.delete(id);
    } else if (visibleIds.has(id) && !entry.url && !entry.isLoading && entry.dueAtMs <= performance.now()) {
      refreshEntry(entry);
    }
  }
}

/**
 * @param {Message} message
 * @param {"POST" | "DELETE"} method The first starts the transfer, and the second stops it.
 */
export async function changeTransfer(message, method) {
  const status = await callApi(method, `${getMessagePath(message)}/file`);
  const entry = getFileEntry(message);
  Object.assign(entry, { status, error: undefined, dueAtMs: 0, changeCount: entry.changeCount + 1 });
}

/**
 * The server decides by the content. A phone may give a photo no type, so this reads the same signatures.
 * @param {File} file
 */
export async function isPhoto(file) {
  const start = String.fromCharCode(...new Uint8Array(await file.slice(0, 12).arrayBuffer()));
  return /^(\xff\xd8\xff|\x89PNG|RIFF....WEBP)/s.test(start);
}

/**
 * Returns the error with which the server would refuse `file`. A browser cannot read a refusal during its upload.
 * @param {File} file
 * @param {boolean} hasPhotoSignature
 */
export function findSizeError(file, hasPhotoSignature) {
  if (file.size <= (hasPhotoSignature ? MAX_PHOTO_BYTES : MAX_FILE_BYTES)) return undefined;
  const otherReason = file.type.startsWith("image/") ? "unsupported_photo" : "file_too_large";
  return new ApiError({ error: "too_large", reason: hasPhotoSignature ? "photo_too_large" : otherReason });
}

/**
 * @param {Room} room
 * @param {File} file
 * @param {Record<string, string>} query
 * @param {string} idempotencyKey
 * @param {AbortController} controller
 */
export function uploadFile(room, file, query, idempotencyKey, controller) {
  const path = `${getRoomPath(room.room)}/files?${new URLSearchParams({ ...query, name: file.name })}`;
  return callApi("POST", path, file, { "Idempotency-Key": idempotencyKey, "Idempotency-Mode": "new" }, controller);
}
