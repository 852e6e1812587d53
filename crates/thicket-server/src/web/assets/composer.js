// Writing and sending messages. A draft is kept, across reloads too, until the server has saved it.

import { ApiError, callApi, getRoomPath } from "./api.js";
import { getElement, getTypedElement, handleSubmit, showError } from "./dom.js";
import { formatAddress, getSelectedRoom, isOwnAddress, state } from "./state.js";
import { scrollToEnd } from "./timeline.js";

const TYPING_INTERVAL_MS = 10_000;

const form = getElement("composer");
const input = getTypedElement("draft", HTMLTextAreaElement);
const urgentCheckbox = getTypedElement("urgent", HTMLInputElement);
let typingSentAtMs = -Infinity;
/** Changes with every edit, so that only a repeated send of the same draft counts as a retry. */
let idempotencyKey = "";

/** @param {Room} room */
function getDraftKey(room) {
  return `thicket.draft.${formatAddress(state.identity)}.${room.room}`;
}

/** @param {Room} room */
function loadDraft(room) {
  return JSON.parse(localStorage.getItem(getDraftKey(room)) ?? "{}");
}

function saveDraft() {
  const room = getSelectedRoom();
  idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const draft = { body: input.value, isUrgent: urgentCheckbox.checked, idempotencyKey };
  if (room) localStorage.setItem(getDraftKey(room), JSON.stringify(draft));
}

function resizeInput() {
  input.style.height = "auto";
  input.style.height = `${input.scrollHeight + input.offsetHeight - input.clientHeight}px`;
}

/** @param {Room} room */
export function openComposer(room) {
  const draft = loadDraft(room);
  input.value = draft.body ?? "";
  idempotencyKey = draft.idempotencyKey ?? "";
  urgentCheckbox.checked = room.urgent || Boolean(draft.isUrgent);
  urgentCheckbox.disabled = room.urgent;
  typingSentAtMs = -Infinity;
  showError(form, "");
  resizeInput();
  renderTypingUsers();
}

export function renderTypingUsers() {
  const users = state.typingUsers.get(getSelectedRoom()?.room ?? "") ?? [];
  const names = users.filter((address) => !isOwnAddress(address)).map((address) => address.user);
  getElement("typing").textContent =
    names.length > 0 ? `${names.join(", ")} ${names.length > 1 ? "are" : "is"} typing…` : "";
}

handleSubmit(form, async () => {
  const [room, body, sentKey] = [getSelectedRoom(), input.value.trim(), idempotencyKey];
  if (!room || !body) return;
  const message = { body, priority: urgentCheckbox.checked ? "urgent" : "normal" };
  input.readOnly = true;
  try {
    await callApi("POST", `${getRoomPath(room.room)}/messages`, message, { "Idempotency-Key": sentKey });
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "busy")) throw error;
    throw new Error(`Not sent, ${error.message}. Your draft is kept. Try again in ${error.retryAfterS} s.`, {
      cause: error,
    });
  } finally {
    input.readOnly = false;
  }
  if (loadDraft(room).idempotencyKey === sentKey) localStorage.removeItem(getDraftKey(room));
  if (getSelectedRoom()?.room !== room.room) return;
  openComposer(room);
  scrollToEnd();
});

urgentCheckbox.onchange = saveDraft;
input.oninput = () => {
  saveDraft();
  resizeInput();
  const room = getSelectedRoom();
  if (!room || performance.now() - typingSentAtMs < TYPING_INTERVAL_MS) return;
  typingSentAtMs = performance.now();
  callApi("POST", `${getRoomPath(room.room)}/typing`).catch(console.warn);
};
input.onkeydown = (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  getElement("send").click();
};
