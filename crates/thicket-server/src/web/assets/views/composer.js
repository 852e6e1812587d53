// Writing and sending messages.

import { callApi, getRoomPath } from "../api.js";
import { html, live, nothing } from "../libraries.js";
import { editDraft, loadDraft, sendDraft, updateDraft } from "../model/drafts.js";
import { isActionRunning, isOwnAddress, requestRender, runAction, store } from "../model/store.js";
import { loadNewMessages } from "../model/timeline.js";
import { waitForPressEnd } from "../pointer.js";
import { getText } from "../strings.js";
import { renderError } from "./common.js";
import { renderAttachButton } from "./files.js";
import { renderReplyTarget } from "./relations.js";
import { scrollToMessage } from "./scrolling.js";

const TYPING_INTERVAL_MS = 10_000;
/** The `keyCode` of a key that an input method handles. Safari has cleared `isComposing` by the confirming Enter. */
const INPUT_METHOD_KEY_CODE = 229;

/** An on-screen keyboard has no Shift+Enter, so its Enter starts a new line. */
const touchScreenQuery = matchMedia("(pointer: coarse)");
let lastTyping = { roomId: "", sentAtMs: 0 };

export function resizeDraft() {
  const input = document.getElementById("draft");
  if (!input) return;
  input.style.height = "auto";
  input.style.height = `${input.scrollHeight + input.offsetHeight - input.clientHeight}px`;
}

/** @param {Room} room */
function reportTyping({ room: roomId }) {
  if (lastTyping.roomId === roomId && performance.now() - lastTyping.sentAtMs < TYPING_INTERVAL_MS) return;
  lastTyping = { roomId, sentAtMs: performance.now() };
  callApi("POST", `${getRoomPath(roomId)}/typing`).catch(console.warn);
}

/** @param {KeyboardEvent & {target: HTMLTextAreaElement}} event */
function handleKeyDown(event) {
  const isComposing = event.isComposing || event.keyCode === INPUT_METHOD_KEY_CODE;
  if (event.key !== "Enter" || event.shiftKey || isComposing || touchScreenQuery.matches) return;
  event.preventDefault();
  event.target.form?.requestSubmit();
}

/** @param {Room} room */
function describeTypingUsers(room) {
  const names = (store.typingUsers.get(room.room) ?? []).filter((user) => !isOwnAddress(user)).map(({ user }) => user);
  return names.length > 0 ? getText("composer.typing", { count: names.length, users: names.join(", ") }) : "";
}

/** @param {Room} room */
export function renderComposer(room) {
  const actionName = `send ${room.room}`;
  const [draft, isSending] = [loadDraft(room), isActionRunning(actionName)];
  const changeDraft = (/** @type {Partial<Draft>} */ changes) => {
    updateDraft(room, changes);
    requestRender();
  };
  const handleInput = (/** @type {InputEvent & {target: HTMLTextAreaElement}} */ event) => {
    editDraft(room, event.target.value, event.data === event.target.value);
    requestRender();
    reportTyping(room);
  };
  const handleSubmit = (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    if (!loadDraft(room).body.trim()) return;
    runAction(actionName, async () => {
      await sendDraft(room);
      lastTyping.roomId = "";
      loadNewMessages();
      await waitForPressEnd();
      if (store.timeline?.roomId === room.room) scrollToMessage("end");
    });
  };
  const replyTarget =
    draft.replyTo &&
    html`<div id="reply-target" class="row">
      ${renderReplyTarget(draft.replyTo)}
      <button type="button" class="link" @click=${() => changeDraft({ replyTo: undefined })}>
        ${getText("cancel")}
      </button>
    </div>`;
  return html`<form id="composer" autocomplete="off" @submit=${handleSubmit}>
    <p id="typing" class="muted">${describeTypingUsers(room)}</p>
    ${renderError(actionName)} ${replyTarget || nothing}
    <div class="row">
      <label id="urgent-label">
        <input
          id="urgent"
          type="checkbox"
          .checked=${room.urgent || draft.isUrgent}
          ?disabled=${room.urgent || isSending}
          @change=${(/** @type {{target: HTMLInputElement}} */ event) => changeDraft({ isUrgent: event.target.checked })}
        />
        ${getText("composer.urgent")}
      </label>
      ${renderAttachButton(room, actionName, draft.isUrgent)}
      <textarea
        id="draft"
        rows="1"
        dir=${draft.body ? "auto" : document.dir}
        aria-label=${getText("composer.message")}
        placeholder=${getText("composer.message")}
        .value=${live(draft.body)}
        ?readonly=${isSending}
        @input=${handleInput}
        @keydown=${handleKeyDown}
      ></textarea>
      <button id="send" class="primary" ?disabled=${isSending}>
        ${getText(isSending ? "composer.sending" : "composer.send")}
      </button>
    </div>
  </form>`;
}
