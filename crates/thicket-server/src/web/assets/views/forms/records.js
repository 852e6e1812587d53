// The records of a form without periods, such as supply requests, and their states.

import { callApi } from "../../api.js";
import { html, nothing, repeat } from "../../libraries.js";
import { getFormPath, getLatestForm, selectLabel, StoredInput } from "../../model/forms.js";
import { createIdempotencyKey } from "../../model/relations.js";
import { store } from "../../model/store.js";
import { formatCount, formatTime, getText } from "../../strings.js";
import { renderError } from "../common.js";
import { renderNameSection } from "../dialog.js";
import { describeAnswer, openRecordDialog, renderWithdrawalButton } from "./answer.js";
import {
  createDialog,
  describeChoice,
  LiveReply,
  renderExportButton,
  renderHeading,
  renderLabel,
  renderNotice,
  renderValues,
} from "./common.js";

const PAGE_RECORD_COUNT = 20;

/** @param {FormRecord} record */
function renderWithdrawalNotice({ withdrawn }) {
  return withdrawn ? html`<p class="gap withdrawn">${getText("form.withdrawn_record")}</p>` : nothing;
}

/**
 * @param {Form} form
 * @param {FormRecord} record
 * @param {() => void} handleDone
 */
function openStateDialog(form, record, handleDone) {
  const [dialog, keyPrefix] = [createDialog("state-dialog"), createIdempotencyKey()];
  /** @type {string[]} An equal request is a retry, and has the same key. */
  const requests = [];
  /** @type {StoredInput<string>} A refusal can send the user back to read the record again. */
  const note = new StoredInput(form.room, form.name, record.record, "note");
  const sendState = async (/** @type {Record<string, string>} */ body) => {
    if (requests.at(-1) !== JSON.stringify(body)) requests.push(JSON.stringify(body));
    const headers = { "Idempotency-Key": `${keyPrefix} ${requests.length}` };
    await callApi(
      "POST",
      `${getFormPath(form)}/records/${record.record}/states`,
      { ...body, message_id: record.message_id },
      headers,
    );
    note.remove();
    if (dialog.isOpen) handleDone();
  };
  const options = form.states.map(
    ({ name, label }) => html`<option value=${name} ?selected=${name === record.state}>${selectLabel(label)}</option>`,
  );
  const saveNote = (/** @type {{target: HTMLTextAreaElement}} */ event) => note.save(event.target.value);
  const fields = html`${renderWithdrawalNotice(record)} ${renderValues(form, record)}
    <label>
      ${getText("camps.state")}
      <select name="state">
        ${options}
      </select>
    </label>
    <label
      >${getText("form.note")}
      <textarea name="note" dir="auto" .defaultValue=${note.load() ?? ""} @input=${saveNote}></textarea>
    </label>`;
  const settings = { title: getText("form.set_state"), submitLabel: getText("composer.send"), fields };
  dialog.open(() => dialog.renderForm(settings, sendState));
}

/**
 * @param {Form} openedForm
 * @param {{state: string, offset: number}} [selection]
 */
export function openRecordsDialog(openedForm, selection = { state: "", offset: 0 }) {
  /** @type {LiveReply<FormRecords>} */
  const reply = new LiveReply();
  const dialog = createDialog("records-dialog", reply);
  const reopen = () => openRecordsDialog(openedForm, selection);
  const selectRecords = (/** @type {string} */ state, /** @type {number} */ offset) => {
    selection = { state, offset };
    const parameters = new URLSearchParams({
      ...(state && { state }),
      offset: `${offset}`,
      limit: `${PAGE_RECORD_COUNT}`,
    });
    reply.load(`${getFormPath(openedForm)}/records?${parameters}`);
  };

  /**
   * @param {Form} form
   * @param {FormRecord} record
   */
  function renderRecord(form, record) {
    const renderChange = (
      /** @type {FormRecord["changes"][0]} */ {
        state,
        note,
        for_earlier_values: isForEarlierValues,
        user,
        camp,
        sent_at_ms: sentAtMs,
      },
    ) =>
      html`<li>
        <strong><bdi>${describeChoice(form.states, state)}</bdi></strong>
        ${isForEarlierValues ? html`<span class="badge">${getText("form.for_earlier_values")}</span>` : nothing}
        <small>${getText("form.sent_by", { user: `${user}@${camp}`, time: formatTime(sentAtMs) })}</small>
        <p dir="auto">${note}</p>
      </li>`;
    const path = `${getFormPath(form)}/records/${record.record}`;
    const ownButtons = html`${renderWithdrawalButton(dialog, path, () => selectRecords(selection.state, selection.offset))}
      <button @click=${() => openRecordDialog(form, record, reopen)}>${getText("relation.correct")}</button>`;
    return html`<li class="record" data-id=${record.record}>
      <div class="heading">
        <p>
          <strong><bdi>${record.camp}</bdi></strong> <small><bdi>${record.record}</bdi></small>
        </p>
        ${record.state ? html`<span class="badge">${describeChoice(form.states, record.state)}</span>` : nothing}
      </div>
      <small>${describeAnswer(record)}</small>
      ${renderWithdrawalNotice(record)} ${renderValues(form, record)}
      <ul class="changes">
        ${record.changes.map(renderChange)}
      </ul>
      <footer>
        ${record.camp === store.identity.server && !form.closed && !record.withdrawn ? ownButtons : nothing}
        <button ?hidden=${form.states.length === 0} @click=${() => openStateDialog(form, record, reopen)}>
          ${getText("form.set_state")}
        </button>
      </footer>
    </li>`;
  }

  /**
   * @param {Form} form
   * @param {FormRecords} value
   */
  function renderRecords(
    form,
    { records, count, state_counts: stateCounts, unreachable_camps: unreachable, catching_up: isCatchingUp },
  ) {
    const { state, offset } = selection;
    const renderOption = (/** @type {FormChoice} */ { name, label }) =>
      html`<option value=${name} ?selected=${name === state}>
        ${selectLabel(label)} (${formatCount(Object.hasOwn(stateCounts, name) ? stateCounts[name] : 0)})
      </option>`;
    const handleChange = (/** @type {{target: HTMLSelectElement}} */ event) => selectRecords(event.target.value, 0);
    const renderPageButton = (/** @type {number} */ start, /** @type {StringKey} */ label) =>
      html`<button
        ?hidden=${start < 0 || (start > offset && start >= count)}
        @click=${() => selectRecords(state, start)}
      >
        ${getText(label)}
      </button>`;
    return html`<select
        id="state-filter"
        ?hidden=${form.states.length === 0}
        aria-label=${getText("camps.state")}
        @change=${handleChange}
      >
        <option value="">${getText("form.all_states")}</option>
        ${form.states.map(renderOption)}
      </select>
      ${renderNotice(isCatchingUp, getText("form.catching_up"))}
      <div id="missing-camps">${renderNameSection("form.unreachable_records", unreachable)}</div>
      <p class="muted" role="status">${getText("form.shown", { number: records.length, total: count })}</p>
      <ul id="records">
        ${repeat(
          records,
          ({ record }) => record,
          (record) => renderRecord(form, record),
        )}
      </ul>
      <footer>
        ${renderPageButton(offset - PAGE_RECORD_COUNT, "form.later")}
        ${renderPageButton(offset + PAGE_RECORD_COUNT, "form.earlier")}
      </footer>`;
  }

  dialog.open(() => {
    const form = getLatestForm(openedForm);
    return html`${renderHeading(dialog, renderLabel(form.title))}
      <div class="buttons">
        <button
          id="new-record"
          class="primary"
          ?hidden=${form.closed}
          @click=${() => openRecordDialog(form, undefined, () => openRecordsDialog(form))}
        >
          ${getText("form.fill_in")}
        </button>
        ${renderExportButton(dialog, form)}
      </div>
      ${renderError(dialog.actionName)} ${reply.render((value) => renderRecords(form, value))}`;
  });
  selectRecords(selection.state, selection.offset);
}
