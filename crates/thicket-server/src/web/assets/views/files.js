// A message's photo or file, and the dialog that posts one.

import { ApiError, downloadFile } from "../api.js";
import { html, nothing } from "../libraries.js";
import * as model from "../model/files.js";
import { createIdempotencyKey } from "../model/relations.js";
import { isActionRunning, runAction, store } from "../model/store.js";
import { loadNewMessages } from "../model/timeline.js";
import { waitForPressEnd } from "../pointer.js";
import { formatDuration, formatKilobytes, getText } from "../strings.js";
import { renderError } from "./common.js";
import { Dialog } from "./dialog.js";
import { scrollToMessage } from "./scrolling.js";

/** What the server gives as the body of a photo without a caption. */
const PHOTO_BODY = "[photo]";
const MAX_CAPTION_LENGTH = 500;

/** @param {Message} message */
export function hasCaption({ file, body, corrections }) {
  return !file || corrections !== undefined || body !== (file.photo ? PHOTO_BODY : file.name);
}

/** Loads the state of the files within one screen of the visible ones. Call this after each render, and periodically. */
export function refreshVisibleFiles() {
  const elements = [...document.querySelectorAll(".attachment")];
  const isVisible = (/** @type {Element} */ element) => {
    const { top, bottom, height } = element.getBoundingClientRect();
    return !document.hidden && height > 0 && bottom > -innerHeight && top < 2 * innerHeight;
  };
  const listIds = (/** @type {Element[]} */ list) => new Set(list.map((item) => item.getAttribute("data-file") ?? ""));
  model.refreshFiles(listIds(elements), listIds(elements.filter(isVisible)));
}

/**
 * @param {Message} message
 * @param {MessageFile} file
 * @param {string} url
 */
function openPhotoDialog(message, file, url) {
  const dialog = new Dialog("photo-dialog");
  const saveFile = () => dialog.runAction(() => downloadFile(model.getContentPath(message), file.name));
  dialog.open(() => {
    // A withdrawal removes the photo from the timeline, which revokes its URL.
    if (model.getFileEntry(message).url !== url) queueMicrotask(() => dialog.close());
    return html`<h2 id="dialog-title">${getText("file.photo")}</h2>
      <img src=${url} alt=${hasCaption(message) ? message.body : getText("file.photo")} />
      ${dialog.renderFooter(html`<button @click=${saveFile}>${getText("file.save")}</button>`)}`;
  });
}

/**
 * @param {Message} message
 * @param {MessageFile} file
 * @param {FileStatus} status
 */
function renderTransfer(message, file, { state, received_bytes: receivedBytes, expected_wait_s: waitS }) {
  const actionName = model.getActionName(message);
  const renderButton = (/** @type {string} */ label, /** @type {() => Promise<unknown>} */ action) =>
    html`<button ?disabled=${isActionRunning(actionName)} @click=${() => runAction(actionName, action)}>
      ${label}
    </button>`;
  const startTransfer = () => model.changeTransfer(message, "POST");
  const time = waitS === null ? "" : formatDuration(waitS);
  if (state === "stored") {
    const saveFile = () => downloadFile(model.getContentPath(message), file.name);
    return file.photo ? getText("timeline.loading") : renderButton(getText("file.save"), saveFile);
  } else if (state === "remote") {
    return time
      ? renderButton(getText("file.fetch_in", { time }), startTransfer)
      : html`<p>${getText("file.no_path")}</p>
          ${renderButton(getText("file.fetch"), startTransfer)}`;
  }
  const text = state === "fetching" && time ? getText("file.remaining", { time }) : getText(`file.${state}`);
  return html`<progress max=${file.bytes} value=${receivedBytes} aria-label=${getText("file.fetching")}></progress>
    <p class=${state}>${text}</p>
    <div class="row">
      ${renderButton(getText("file.stop"), () => model.changeTransfer(message, "DELETE"))}
      ${state === "missing" ? renderButton(getText("file.retry"), startTransfer) : nothing}
    </div>`;
}

/** @param {Message} message */
export function renderFile(message) {
  const { file } = message;
  if (!file) return nothing;
  const { status, url, error } = model.getFileEntry(message);
  const content = url
    ? html`<button class="photo" @click=${() => openPhotoDialog(message, file, url)}>
        <img src=${url} alt=${getText("file.photo")} />
      </button>`
    : html`<p>
          <strong><bdi>${file.photo ? getText("file.photo") : file.name}</bdi></strong> ·
          <bdi class="size">${formatKilobytes(file.bytes)}</bdi>
        </p>
        ${status ? renderTransfer(message, file, status) : error ? nothing : getText("timeline.loading")}
        ${error ? html`<p class="error">${error}</p>` : renderError(model.getActionName(message))}`;
  return html`<div class="attachment" data-file=${message.message_id} data-state=${status?.state ?? nothing}>
    ${content}
  </div>`;
}

/** @param {string} size */
function renderSizeChoice(size) {
  return html`<label class="choice">
    <input type="radio" name="size" value=${size} ?checked=${size === "small"} />
    ${getText(size === "small" ? "file.size_small" : "file.size_large")}
  </label>`;
}

/**
 * @param {Room} room
 * @param {File} file
 * @param {boolean} isUrgent
 */
async function openUploadDialog(room, file, isUrgent) {
  const isPhoto = await model.isPhoto(file);
  const sizeError = model.findSizeError(file, isPhoto);
  if (sizeError) throw sizeError;
  const previewUrl = isPhoto ? URL.createObjectURL(file) : "";
  /** @type {AbortController | undefined} That of the last attempt. */
  let controller;
  const handleClose = () => {
    URL.revokeObjectURL(previewUrl);
    controller?.abort();
  };
  const [dialog, key] = [new Dialog("upload-dialog", handleClose), createIdempotencyKey()];
  const fields = html`${isPhoto ? html`<img src=${previewUrl} alt="" />` : html`<p><bdi>${file.name}</bdi></p>`}
    <label>
      ${getText("file.caption")}
      <input name="caption" dir="auto" autocomplete="off" maxlength=${MAX_CAPTION_LENGTH} />
    </label>
    ${isPhoto ? ["small", "large"].map(renderSizeChoice) : nothing}
    <p class="muted">${getText(isPhoto ? "file.photo_hint" : "file.file_hint")}</p>`;
  const sendFile = async (/** @type {Record<string, string>} */ values) => {
    const query = { ...values, caption: values.caption.trim(), priority: isUrgent ? "urgent" : "normal" };
    controller = new AbortController();
    await model.uploadFile(room, file, query, key, controller).catch((error) => {
      // An earlier attempt with another caption or size was saved, and its reply was lost.
      throw error instanceof ApiError && error.reason === "key_reused"
        ? new Error(getText("file.already_sent"))
        : error;
    });
    loadNewMessages();
    await waitForPressEnd();
    if (store.timeline?.roomId === room.room) scrollToMessage("end");
  };
  const title = getText(isPhoto ? "file.send_photo" : "file.send_file");
  dialog.open(() => {
    const submitLabel = getText(isActionRunning(dialog.actionName) ? "composer.sending" : "composer.send");
    return dialog.renderForm({ title, submitLabel, fields }, sendFile);
  });
}

/**
 * The action `actionName` shows why a chosen file cannot be sent.
 * @param {Room} room
 * @param {string} actionName
 * @param {boolean} isUrgent
 */
export function renderAttachButton(room, actionName, isUrgent) {
  const handleChange = (/** @type {{target: HTMLInputElement}} */ { target }) => {
    const file = target.files?.[0];
    target.value = "";
    if (file) runAction(actionName, () => openUploadDialog(room, file, isUrgent));
  };
  return html`<input id="file-input" type="file" hidden @change=${handleChange} />
    <button
      id="attach"
      type="button"
      title=${getText("file.attach")}
      aria-label=${getText("file.attach")}
      ?disabled=${isActionRunning(actionName)}
      @click=${() => document.getElementById("file-input")?.click()}
    >
      <svg viewBox="0 0 24 24" aria-hidden="true">
        <path d="M15 7v9a3 3 0 0 1-6 0V6.5a4.5 4.5 0 0 1 9 0V16a6 6 0 0 1-12 0V8" />
      </svg>
    </button>`;
}
