// What a message shows of the messages that it is related to, and the actions that add one.

import { callApi } from "../api.js";
import { html, nothing } from "../libraries.js";
import { updateDraft } from "../model/drafts.js";
import { createIdempotencyKey, findTarget, getLatestText, getMessagePath } from "../model/relations.js";
import {
  formatAddress,
  getSender,
  isActionRunning,
  isOwnAddress,
  requestRender,
  runAction,
  store,
} from "../model/store.js";
import { getText } from "../strings.js";
import { openAcknowledgementsDialog } from "./acknowledgements.js";
import { renderError } from "./common.js";
import { Dialog } from "./dialog.js";
import { scrollToMessage } from "./scrolling.js";

/**
 * Renders one line of the message `id`, which leads to that message.
 * @param {string} id
 * @param {"relation.reply_to" | "relation.corrects"} label
 * @param {(target: Message) => string} selectText
 */
export function renderQuotation(id, label, selectText = getLatestText) {
  const target = findTarget(id);
  if (!target)
    return html`<p class="quotation">${getText(target === null ? "relation.absent" : "timeline.loading")}</p>`;
  return html`<button type="button" class="quotation" @click=${() => scrollToMessage(id)}>
    ${getText(label, { user: formatAddress(getSender(target)) })}
    <bdi>${target.withdrawn ? getText("relation.withdrawn") : selectText(target)}</bdi>
  </button>`;
}

/**
 * Returns the text of `target` that the correction `id` replaces.
 * @param {Message} target
 * @param {string} id
 */
function findReplacedText({ body, corrections = [] }, id) {
  return corrections[corrections.findIndex((correction) => correction.message_id === id) - 1]?.body ?? body;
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
  const { message_id: id, reply_to: replyTo, corrects, withdrawal } = message;
  if (message.withdrawn) {
    const user = withdrawal && formatAddress({ user: withdrawal.user, server: withdrawal.origin });
    return html`<p class="withdrawn">
      ${user ? getText("relation.withdrawn_by", { user }) : getText("relation.withdrawn")}
    </p>`;
  }
  return [
    replyTo ? renderQuotation(replyTo, "relation.reply_to") : nothing,
    corrects ? renderQuotation(corrects, "relation.corrects", (target) => findReplacedText(target, id)) : nothing,
    renderTexts(message),
  ];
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
  const sendCorrection = (/** @type {Record<string, string>} */ { body }) => {
    if (attempts.at(-1) !== body) attempts.push(body);
    const headers = { "Idempotency-Key": `${key}-${attempts.length}` };
    // A form submits each line break as CRLF.
    return callApi(
      "POST",
      `${getMessagePath(message)}/corrections`,
      { body: body.replaceAll("\r\n", "\n").trim() },
      headers,
    );
  };
  dialog.open(() => dialog.renderForm(form, sendCorrection));
}

/**
 * @param {Room} room
 * @param {Message} message
 */
function startReply(room, message) {
  updateDraft(room, { replyTo: message.message_id });
  requestRender();
  document.getElementById("draft")?.focus();
}

/**
 * Acknowledging is offered for what is likely to be an order: an urgent message, or one in a restricted room.
 * @param {Message} message
 */
export function renderActions(message) {
  const room = store.rooms.get(message.room);
  if (!room || message.withdrawn) return nothing;
  const [actionName, isOwn] = [`message ${message.message_id}`, isOwnAddress(getSender(message))];
  const renderButton = (/** @type {StringKey} */ label, /** @type {() => unknown} */ handleClick) =>
    html`<button class="link" ?disabled=${isActionRunning(actionName)} @click=${handleClick}>
      ${getText(label)}
    </button>`;
  const postAction = (/** @type {string} */ path) => runAction(actionName, () => callApi("POST", path));
  const withdrawMessage = () => {
    const path = getMessagePath({ ...message, message_id: message.corrects ?? message.message_id });
    if (confirm(getText("relation.confirm_withdrawal"))) postAction(`${path}/withdrawal`);
  };
  const { acknowledgements } = message;
  const isOrder = message.priority === "urgent" || room.restricted || acknowledgements !== undefined;
  const hasAcknowledged = acknowledgements?.local_users.includes(store.identity.user);
  const count = message.origin === store.identity.server ? acknowledgements?.server_count : undefined;
  const parts = [
    isOrder &&
      !isOwn &&
      !hasAcknowledged &&
      renderButton("acknowledgement.send", () => postAction(`${getMessagePath(message)}/acknowledgements`)),
    hasAcknowledged && html`<strong class="acknowledged">${getText("acknowledgement.sent")}</strong>`,
    count && html`<strong class="acknowledged">${getText("acknowledgement.count", { count })}</strong>`,
    isOrder && renderButton("acknowledgement.ask", () => openAcknowledgementsDialog(message)),
    room.may_post && renderButton("relation.reply", () => startReply(room, message)),
    room.may_post && isOwn && renderButton("relation.correct", () => openCorrectionDialog(message)),
    (isOwn || room.administrator) && renderButton("relation.withdraw", withdrawMessage),
  ];
  return html`<small class="actions">${parts.map((part) => part || nothing)}</small>${renderError(actionName)}`;
}
