// Fills in a form, for a period or as a record.

import { ApiError, callApi } from "../../api.js";
import { html, keyed, nothing } from "../../libraries.js";
import { AnswerDraft, getFormPath, getInputText, refreshForms, selectLabel } from "../../model/forms.js";
import { isActionRunning, requestRender, store } from "../../model/store.js";
import { formatTime, getText } from "../../strings.js";
import { handleSubmit, readFields, renderError } from "../common.js";
import {
  createDialog,
  LiveReply,
  renderDraftNotice,
  renderHeading,
  renderLabel,
  renderNotice,
  renderPeriodNavigation,
} from "./common.js";

/** An input's name has this prefix, so that no field can hide a property of the form element. */
const INPUT_PREFIX = "field.";

/**
 * @param {FormField} field
 * @param {string} text
 * @param {boolean} isInvalid
 */
function renderInput({ name, type, required, choices }, text, isInvalid) {
  const [inputName, hint] = [INPUT_PREFIX + name, required ? "" : getText("form.unknown")];
  if (type === "text") {
    return html`<textarea
      name=${inputName}
      dir="auto"
      rows="1"
      aria-invalid=${isInvalid}
      .defaultValue=${text}
    ></textarea>`;
  } else if (type === "choice") {
    const renderOption = (/** @type {FormChoice} */ choice) =>
      html`<option value=${choice.name} ?selected=${choice.name === text}>${selectLabel(choice.label)}</option>`;
    return html`<select name=${inputName} aria-invalid=${isInvalid}>
      <option value="">${hint}</option>
      ${choices.map(renderOption)}
    </select>`;
  }
  // A browser's number input would drop the digits of other scripts, and read 1.200 by its own locale.
  return html`<input
    name=${inputName}
    dir="ltr"
    inputmode=${type === "count" ? "numeric" : "text"}
    autocomplete="off"
    placeholder=${type === "count" ? hint : "18.5392, -72.335"}
    aria-invalid=${isInvalid}
    value=${text}
  />`;
}

/** The inputs of one period or record. */
class AnswerEditor {
  /** @type {ApiError | undefined} The server's refusal of one value. */
  fieldError;
  needsFocus = false;

  /**
   * @param {import("../dialog.js").Dialog} dialog
   * @param {AnswerDraft} draft
   * @param {FormAnswer | undefined} answer The one that it replaces.
   * @param {() => void} handleSaved
   */
  constructor(dialog, draft, answer, handleSaved) {
    this.dialog = dialog;
    this.draft = draft;
    this.handleSaved = handleSaved;
    this.savedValues = Object.fromEntries(draft.form.fields.map((field) => [field.name, getInputText(answer, field)]));
    this.initialValues = draft.values.load() ?? this.savedValues;
  }

  /** @param {Record<string, string>} inputs */
  selectValues(inputs) {
    return Object.fromEntries(this.draft.form.fields.map(({ name }) => [name, inputs[INPUT_PREFIX + name]]));
  }

  /** @param {Record<string, string>} inputs */
  async sendValues(inputs) {
    this.fieldError = undefined;
    try {
      await this.draft.send(this.selectValues(inputs));
    } catch (error) {
      if (!(error instanceof ApiError && error.field)) throw error;
      this.fieldError = error;
      this.needsFocus = true;
      return;
    }
    if (this.dialog.isOpen) this.handleSaved();
  }

  /** @param {FormField} field */
  renderField(field) {
    const error = this.fieldError?.field === field.name ? this.fieldError.message : "";
    // What was typed during a send would be neither sent nor kept.
    return html`<label class=${field.type} ?inert=${isActionRunning(this.dialog.actionName)}>
      <span
        >${renderLabel(field.label)}
        ${field.required ? html`<small>${getText("form.required")}</small>` : nothing}</span
      >
      ${renderInput(field, this.initialValues[field.name] ?? "", error !== "")}
      ${error ? html`<span class="error" role="alert">${error}</span>` : nothing}
    </label>`;
  }

  /** @param {unknown} [buttons] */
  render(buttons = nothing) {
    const { dialog, draft } = this;
    const isRunning = isActionRunning(dialog.actionName);
    if (this.needsFocus && !isRunning) {
      this.needsFocus = false;
      queueMicrotask(() => document.getElementsByName(INPUT_PREFIX + this.fieldError?.field)[0]?.focus());
    }
    const storeDraft = (/** @type {{currentTarget: HTMLFormElement}} */ event) =>
      draft.values.save(this.selectValues(readFields(event.currentTarget)));
    const discardDraft = () => {
      draft.discard();
      this.initialValues = { ...this.savedValues };
      requestRender();
    };
    const draftNotice = renderDraftNotice(
      draft.hasUnansweredAttempt ? "form.unanswered_draft" : "form.draft",
      discardDraft,
    );
    const isDraftRestored = JSON.stringify(this.initialValues) !== JSON.stringify(this.savedValues);
    const element = html`<form
      @input=${storeDraft}
      @submit=${handleSubmit(dialog.actionName, (inputs) => this.sendValues(inputs))}
    >
      ${isDraftRestored ? draftNotice : nothing}
      <p class="muted">${getText("form.readers", { users: draft.form.collectors.join(", ") })}</p>
      ${draft.form.fields.map((field) => this.renderField(field))} ${renderError(dialog.actionName)}
      <footer>
        ${buttons}
        <button id="send-answer" class="primary" ?disabled=${isRunning}>
          ${getText(isRunning ? "composer.sending" : "composer.send")}
        </button>
      </footer>
    </form>`;
    return keyed(this.initialValues, element);
  }
}

/**
 * @param {import("../dialog.js").Dialog} dialog
 * @param {string} path That of the period or the record.
 * @param {() => void} handleWithdrawn
 */
export function renderWithdrawalButton(dialog, path, handleWithdrawn) {
  const withdraw = async () => {
    // The answer is gone already if an earlier attempt has lost its reply.
    await callApi("DELETE", path).catch((error) => (error.reason === "unknown_record" ? null : Promise.reject(error)));
    refreshForms();
    if (dialog.isOpen) handleWithdrawn();
  };
  const handleClick = () => confirm(getText("form.confirm_withdrawal")) && dialog.runAction(withdraw);
  return html`<button
    type="button"
    class="danger"
    ?disabled=${isActionRunning(dialog.actionName)}
    @click=${handleClick}
  >
    ${getText("relation.withdraw")}
  </button>`;
}

/** @param {FormAnswer} answer */
export function describeAnswer({ user, sent_at_ms: sentAtMs, forwarded }) {
  const state = forwarded === undefined ? "" : getText(forwarded ? "message.forwarded" : "message.saved");
  return [getText("form.sent_by", { user, time: formatTime(sentAtMs) }), state].filter(Boolean).join(" · ");
}

/**
 * @param {Form} form
 * @param {string} firstPeriod
 * @param {() => void} handleDone
 */
export function openPeriodDialog(form, firstPeriod, handleDone) {
  /** @type {LiveReply<FormPeriod>} */
  const reply = new LiveReply();
  const dialog = createDialog("answer-dialog", reply);
  /** @type {AnswerEditor | undefined} */
  let editor;
  const selectPeriod = (/** @type {string} */ period) => {
    if (isActionRunning(dialog.actionName)) return;
    editor = undefined;
    store.actions.delete(dialog.actionName);
    reply.load(`${getFormPath(form)}/periods/${period}`);
  };
  const renderPeriod = (/** @type {FormPeriod} */ value) => {
    const [target, answer] = [
      `periods/${value.period}`,
      value.answers.find(({ camp }) => camp === store.identity.server),
    ];
    editor ??= new AnswerEditor(dialog, new AnswerDraft(form, target), answer, handleDone);
    const remindedAtMs = value.reminded_at_ms ?? 0;
    const isReminded = !form.collector && remindedAtMs > (answer?.sent_at_ms ?? 0);
    return html`${renderPeriodNavigation(form, value, selectPeriod)}
    ${answer ? html`<p id="own-answer">${describeAnswer(answer)}<br /><small>${getText("form.replaces")}</small></p>` : nothing}
    ${renderNotice(isReminded, getText("form.lacked_answer", { time: formatTime(remindedAtMs) }))}
    ${editor.render(answer && !form.closed ? renderWithdrawalButton(dialog, `${getFormPath(form)}/${target}`, handleDone) : nothing)}`;
  };
  dialog.open(() => html`${renderHeading(dialog, renderLabel(form.title))} ${reply.render(renderPeriod)}`);
  selectPeriod(firstPeriod);
}

/**
 * @param {Form} form
 * @param {FormRecord | undefined} record The one to correct.
 * @param {() => void} handleDone
 */
export function openRecordDialog(form, record, handleDone) {
  const dialog = createDialog("answer-dialog");
  const draft = new AnswerDraft(form, record ? `records/${record.record}` : "records");
  const editor = new AnswerEditor(dialog, draft, record, handleDone);
  dialog.open(() => html`${renderHeading(dialog, renderLabel(form.title))} ${editor.render()}`);
}
