// The forms of a room, and the banner of reminders.

import { callApi } from "../../api.js";
import { html, nothing } from "../../libraries.js";
import { getFormPath, listForms, loadForms, refreshForms, selectLabel } from "../../model/forms.js";
import { store } from "../../model/store.js";
import { getText, language } from "../../strings.js";
import { renderError } from "../common.js";
import { openPeriodDialog, openRecordDialog } from "./answer.js";
import { createDialog, describePeriod, renderHeading, renderLabel } from "./common.js";
import { openEditorDialog } from "./editor.js";
import { openRecordsDialog } from "./records.js";
import { openTotalsDialog } from "./totals.js";

/**
 * @param {Form} form
 * @param {string | null} period
 */
function openAnswerDialog(form, period) {
  if (period) openPeriodDialog(form, period, () => openFormsDialog(form.room));
  else openRecordDialog(form, undefined, () => openRecordsDialog(form));
}

/** @param {Form} form */
function renderStatus(form) {
  if (form.closed) return html`<p class="muted">${getText("form.closed")}</p>`;
  if (!form.current_period || (!form.answered && form.exempt_camps.includes(store.identity.server))) return nothing;
  const text = getText(form.answered ? "form.answered" : "form.due", {
    period: describePeriod(form, form.current_period),
  });
  return html`<p class=${form.answered ? "acknowledged" : "due"}>${text}</p>`;
}

/**
 * @param {import("../dialog.js").Dialog} dialog
 * @param {Form} form
 */
function renderForm(dialog, form) {
  const room = store.rooms.get(form.room);
  const closeForm = () =>
    confirm(getText("form.confirm_closing")) &&
    dialog.runAction(() =>
      callApi("DELETE", getFormPath(form), undefined, { "Accept-Language": language }).then(loadForms),
    );
  const renderButton = (
    /** @type {unknown} */ isShown,
    /** @type {StringKey} */ label,
    /** @type {() => void} */ handleClick,
  ) => (isShown ? html`<button @click=${handleClick}>${getText(label)}</button>` : nothing);
  return html`<li class="record" data-name=${form.name}>
    <strong>${renderLabel(form.title)}</strong>
    ${form.name.includes(".") ? html`<small><bdi>${form.name}</bdi></small>` : nothing} ${renderStatus(form)}
    <div class="buttons">
      <button class="primary" ?hidden=${form.closed} @click=${() => openAnswerDialog(form, form.current_period)}>
        ${getText(form.answered ? "relation.correct" : "form.fill_in")}
      </button>
      ${renderButton(form.period_hours && form.collector, "form.totals", () => openTotalsDialog(form))}
      ${renderButton(!form.period_hours, "form.answers", () => openRecordsDialog(form))}
    </div>
    <div class="member-controls" ?hidden=${!room?.administrator}>
      <button class="link" @click=${() => room && openEditorDialog(room, form, () => openFormsDialog(form.room))}>
        ${getText("form.change")}
      </button>
      <button class="link" ?hidden=${form.closed} @click=${closeForm}>${getText("form.close")}</button>
    </div>
  </li>`;
}

/** @param {string} roomId */
export function openFormsDialog(roomId) {
  const dialog = createDialog("forms-dialog");
  dialog.open(() => {
    const [room, forms] = [store.rooms.get(roomId), listForms(roomId)];
    const createForm = () => room && openEditorDialog(room, undefined, () => openFormsDialog(roomId));
    return html`${renderHeading(dialog, getText("form.forms"))}
      <ul>
        ${forms.sort((first, second) => Number(first.closed) - Number(second.closed)).map((form) => renderForm(dialog, form))}
      </ul>
      ${forms.length === 0 ? html`<p class="muted">${getText("form.none")}</p>` : nothing}
      ${renderError(dialog.actionName)}
      <button id="new-form" ?hidden=${!room?.administrator} @click=${createForm}>${getText("form.new")}</button>`;
  });
  refreshForms();
}

/**
 * @param {Room} room
 * @param {string} id
 */
export function renderFormsButton(room, id) {
  return html`<button id=${id} @click=${() => openFormsDialog(room.room)}>${getText("form.forms")}</button>`;
}

/** The latest period of each form is enough, since the next one follows once that is answered. */
export function renderReminders() {
  return store.forms.flatMap((form) =>
    form.reminded_periods.slice(-1).map((period) => {
      const text = getText("form.reminder", { title: selectLabel(form.title), period: describePeriod(form, period) });
      return html`<button class="reminder" @click=${() => openAnswerDialog(form, period)}>${text}</button>`;
    }),
  );
}
