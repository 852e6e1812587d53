// What a message shows of the messages that it is related to, and the actions that add one.

import { ApiError, callApi, getMessagePath } from "../api.js";
import { html, nothing } from "../libraries.js";
import { updateDraft } from "../model/drafts.js";
import { isMessage } from "../model/message_cache.js";
import { createIdempotencyKey, findLatestVersion, findTarget, getLatestId, getLatestText } from "../model/relations.js";
import {
  formatAddress,
  getSender,
  isActionRunning,
  isOwnAddress,
  requestRender,
  runAction,
  store,
} from "../model/store.js";
import { listEntries } from "../model/timeline.js";
import { getText } from "../strings.js";
import { openAcknowledgementsDialog } from "./acknowledgements.js";
import { renderError } from "./common.js";
import { Dialog } from "./dialog.js";
import { hasCaption, renderFile } from "./files.js";
import { scrollToMessage } from "./scrolling.js";

/** A message lists only this many of its latest corrections. */
const MAX_LISTED_CORRECTION_COUNT = 20;

/**
 * Renders a quotation of the message `id`, which leads to that message.
 * @param {string} id
 * @param {(target: Message) => unknown} renderLines
 */
function renderQuotation(id, renderLines) {
  const target = findTarget(id);
  if (!target)
    return html`<p class="quotation">${getText(target === null ? "relation.absent" : "timeline.loading")}</p>`;
  return html`<button type="button" class="quotation" @click=${() => scrollToMessage(id)}>
    ${renderLines(target)}
  </button>`;
}

/**
 * @param {string} label
 * @param {unknown} text
 */
function renderQuotedLine(label, text) {
  return html`<span class="line"><span>${label}</span> <bdi>${text}</bdi></span>`;
}

/**
 * Quotes the text that a reply answers, since its author may never have seen a later correction.
 * @param {string} id
 */
export function renderReplyTarget(id) {
  return renderQuotation(id, (target) => {
    const label = getText("relation.reply_to", { user: formatAddress(getSender(target)) });
    if (target.withdrawn) return renderQuotedLine(label, getText("relation.withdrawn"));
    if (!target.corrections?.length) return renderQuotedLine(label, target.body);
    return html`${renderQuotedLine(label, html`<del>${target.body}</del>`)}
    ${renderQuotedLine(getText("relation.corrected_to"), getLatestText(target))}`;
  });
}

/**
 * Returns the text of `target` that `correction` replaces, or `undefined` if that text is not loaded.
 * @param {Message} target
 * @param {Message} correction
 */
function findReplacedText(target, correction) {
  const { message_id: targetId, corrections = [] } = target;
  const index = corrections.findIndex(({ message_id: id }) => id === correction.message_id);
  if (index > 0) return corrections[index - 1].body;
  // A held correction without a preview is not listed, and follows all that are.
  if (index < 0 && correction.shown_at_ms === null) return getLatestText(target);
  if (corrections.length < MAX_LISTED_CORRECTION_COUNT) return target.body;
  const rows = store.timeline ? listEntries(store.timeline).filter(isMessage) : [];
  const versions = rows.filter(({ message_id: id, corrects }) => (corrects ?? id) === targetId);
  return versions[versions.indexOf(correction) - 1]?.body;
}

/**
 * @param {Message} target
 * @param {Message} correction
 */
function renderReplacedText(target, correction) {
  const text = target.withdrawn ? getText("relation.withdrawn") : findReplacedText(target, correction);
  return renderQuotedLine(getText("relation.corrects"), text ?? getText("relation.earlier_text"));
}

/**
 * A corrected message shows each earlier text, struck through, above its latest one.
 * @param {Message} message
 */
export function renderTexts(message) {
  const earlierTexts = [message, ...(message.corrections ?? [])].slice(0, -1).map(({ body }) => body);
  return html`${earlierTexts.map((text) => html`<p class="earlier" dir="auto"><del>${text}</del></p>`)}
    <p class="body" dir="auto">${getLatestText(message)}</p>`;
}

/** @param {Message} message */
export function renderBody(message) {
  const { reply_to: replyTo, corrects, withdrawal } = message;
  if (message.withdrawn) {
    const user = withdrawal && formatAddress({ user: withdrawal.user, server: withdrawal.origin });
    return html`<p class="withdrawn">
      ${user ? getText("relation.withdrawn_by", { user }) : getText("relation.withdrawn")}
    </p>`;
  }
  return [
    replyTo ? renderReplyTarget(replyTo) : nothing,
    corrects ? renderQuotation(corrects, (target) => renderReplacedText(target, message)) : nothing,
    renderFile(message),
    hasCaption(message) ? renderTexts(message) : nothing,
  ];
}

/**
 * A form submits each line break as CRLF.
 * @param {string} text
 */
function normalizeText(text) {
  return text.replace(/\r\n?/g, "\n").trim();
}

/** @param {Message} message */
function openCorrectionDialog(message) {
  const [dialog, key] = [new Dialog("correction-dialog"), createIdempotencyKey()];
  const fields = html`<label>
      ${getText("correction.text")}
      <textarea name="body" rows="4" dir="auto" required .value=${getLatestText(message)}></textarea>
    </label>
    <p class="muted">${getText("correction.hint")}</p>`;
  const form = { title: getText("correction.title"), submitLabel: getText("correction.submit"), fields };
  /** @type {string[]} A retry of one text has the same key. */
  const attempts = [];
  const sendCorrection = async (/** @type {Record<string, string>} */ values) => {
    const body = normalizeText(values.body);
    const currentText = getLatestText(findTarget(message.message_id) ?? message);
    // An earlier attempt may have been saved, and the same text then reverts it.
    if (attempts.length === 0 && body === normalizeText(currentText)) return;
    if (attempts.at(-1) !== body) attempts.push(body);
    const headers = { "Idempotency-Key": `${key}-${attempts.length}`, "Idempotency-Mode": "new" };
    await callApi("POST", `${getMessagePath(message)}/corrections`, { body }, headers).catch((error) => {
      // Only a new key sends the text again.
      if (error instanceof ApiError && error.reason === "possible_duplicate") attempts.push("");
      throw error;
    });
  };
  dialog.open(() => dialog.renderForm(form, sendCorrection));
}

/**
 * @param {Room} room
 * @param {Message} message
 */
function startReply(room, message) {
  updateDraft(room, { replyTo: getLatestId(message) });
  requestRender();
  document.getElementById("draft")?.focus();
}

/**
 * Acknowledging is offered for what is likely to be an order: an urgent message, or one in a restricted room.
 * A row shows and sends the acknowledgements of the text that it shows as current.
 * @param {Message} message
 */
export function renderActions(message) {
  const room = store.rooms.get(message.room);
  if (!room || message.withdrawn) return nothing;
  const [actionName, isOwn] = [`message ${message.message_id}`, isOwnAddress(getSender(message))];
  const acknowledgementActionName = `acknowledgement ${getLatestId(message)}`;
  const isRunning = isActionRunning(actionName) || isActionRunning(acknowledgementActionName);
  const renderButton = (/** @type {StringKey} */ label, /** @type {() => unknown} */ handleClick) =>
    html`<button class="link" ?disabled=${isRunning} @click=${handleClick}>${getText(label)}</button>`;
  const acknowledgeText = (/** @type {Message} */ text) =>
    runAction(acknowledgementActionName, () => callApi("POST", `${getMessagePath(text)}/acknowledgements`));
  const withdrawMessage = () => {
    const path = getMessagePath({ ...message, message_id: message.corrects ?? message.message_id });
    const question = message.corrects ? "relation.confirm_withdrawal_of_original" : "relation.confirm_withdrawal";
    if (!confirm(getText(question))) return;
    runAction(actionName, async () => {
      try {
        await callApi("POST", `${path}/withdrawal`);
      } catch (error) {
        if (!message.corrects || !(error instanceof ApiError) || error.reason !== "unknown_message") throw error;
        if (!confirm(getText("relation.confirm_withdrawal_of_correction"))) return;
        await callApi("POST", `${getMessagePath(message)}/withdrawal`);
      }
    });
  };
  const latest = findLatestVersion(message);
  const acknowledgements = latest?.acknowledgements;
  const isOrder =
    message.priority === "urgent" || room.restricted || (message.acknowledgements ?? acknowledgements) !== undefined;
  const hasAcknowledged = acknowledgements?.local_users.includes(store.identity.user);
  const count = message.origin === store.identity.server ? acknowledgements?.server_count : undefined;
  const parts = [
    isOrder &&
      latest &&
      !isOwn &&
      !hasAcknowledged &&
      renderButton("acknowledgement.send", () => acknowledgeText(latest)),
    hasAcknowledged && html`<strong class="acknowledged">${getText("acknowledgement.sent")}</strong>`,
    count && html`<strong class="acknowledged">${getText("acknowledgement.count", { count })}</strong>`,
    isOrder && latest && renderButton("acknowledgement.ask", () => openAcknowledgementsDialog(latest)),
    latest !== message &&
      message.acknowledgements &&
      renderButton("acknowledgement.ask_earlier", () => openAcknowledgementsDialog(message)),
    room.may_post && renderButton("relation.reply", () => startReply(room, message)),
    room.may_post && isOwn && renderButton("relation.correct", () => openCorrectionDialog(message)),
    (isOwn || room.administrator) && renderButton("relation.withdraw", withdrawMessage),
  ];
  // The server may have saved an acknowledgement whose reply was lost.
  const errors = [renderError(actionName), hasAcknowledged ? nothing : renderError(acknowledgementActionName)];
  return html`<small class="actions">${parts.map((part) => part || nothing)}</small>${errors}`;
}
