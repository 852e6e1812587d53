// Defines a form, or changes one.

import { ApiError, callApi, getRoomPath } from "../../api.js";
import { html, keyed, nothing, repeat } from "../../libraries.js";
import { listForms, loadForms, selectLabel, StoredInput } from "../../model/forms.js";
import { formatAddress, isActionRunning, requestRender, store } from "../../model/store.js";
import { getText, hasString, language, LANGUAGE_NAMES } from "../../strings.js";
import { handleSubmit, renderError } from "../common.js";
import { createDialog, LiveReply, renderDraftNotice, renderHeading, renderLabel } from "./common.js";

const PERIOD_HOURS = [1, 2, 3, 4, 6, 8, 12, 24, 168];
const FIELD_TYPES = /** @type {const} */ (["count", "choice", "text", "position"]);
/** The server's limit is 48 bytes. */
const MAX_NAME_LENGTH = 40;

function formatOwnOffset() {
  const minutes = -new Date().getTimezoneOffset();
  const parts = [Math.floor(Math.abs(minutes) / 60), Math.abs(minutes) % 60].map((part) => `${part}`.padStart(2, "0"));
  return `${minutes < 0 ? "-" : "+"}${parts.join(":")}`;
}

/**
 * Returns a name for an export's heading that is not in `usedNames`, and adds it there.
 * @param {string} text
 * @param {string} fallback For a text without Latin letters.
 * @param {Set<string>} usedNames
 */
function createName(text, fallback, usedNames) {
  const words = text
    .normalize("NFKD")
    .replace(/\p{M}/gu, "")
    .toLowerCase()
    .match(/[a-z][a-z0-9-]*/g);
  const base = words?.join("_").slice(0, MAX_NAME_LENGTH) ?? fallback;
  let name = base;
  for (let number = 2; usedNames.has(name); number++) name = `${base}_${number}`;
  usedNames.add(name);
  return name;
}

/** @param {Label} label */
function removeEmptyTexts(label) {
  return Object.fromEntries(Object.entries(label).filter(([, text]) => text.trim() !== ""));
}

/**
 * Gives each new entry a name.
 * @template {FormChoice} T
 * @param {T[]} entries
 * @param {string} fallback
 */
function completeEntries(entries, fallback) {
  const usedNames = new Set(entries.map(({ name }) => name.toLowerCase()));
  return entries.map((entry) => {
    const label = removeEmptyTexts(entry.label);
    if (Object.keys(label).length === 0) throw new ApiError({ error: "missing_label" });
    return { ...entry, label, name: entry.name || createName(label.en ?? selectLabel(label), fallback, usedNames) };
  });
}

/** @param {string} text */
function splitNames(text) {
  return text.split(/[\s,;،]+/).filter(Boolean);
}

/**
 * Renders an input that writes to `object[key]`.
 * @param {unknown} label
 * @param {Record<string, any>} object
 * @param {string} key
 * @param {boolean} [isDisabled]
 */
function renderTextInput(label, object, key, isDisabled = false) {
  const handleInput = (/** @type {{target: HTMLInputElement}} */ event) => {
    object[key] = event.target.value;
    requestRender();
  };
  return html`<label>
    <small>${label}</small>
    <input data-key=${key} dir="auto" value=${object[key] ?? ""} ?disabled=${isDisabled} @input=${handleInput} />
  </label>`;
}

/**
 * @param {string} label
 * @param {() => unknown} change
 */
function renderChangeButton(label, change) {
  return html`<button type="button" @click=${() => (change(), requestRender())}>${label}</button>`;
}

class FormEditor {
  /**
   * @param {FormDefinition} source
   * @param {boolean} isNew
   */
  constructor(source, isNew) {
    this.isNew = isNew;
    this.definition = structuredClone(source);
    this.settings = {
      collectors: source.collectors.join(", ") || formatAddress(store.identity),
      exemptCamps: source.exempt_camps.join(", "),
      utcOffset: source.utc_offset ?? formatOwnOffset(),
    };
    // Every translation is on display, so none keeps an earlier meaning unseen.
    const entries = [...source.fields, ...source.fields.flatMap((field) => field.choices), ...source.states];
    const labels = [source.title, ...entries.map((entry) => entry.label)];
    this.languages = new Set([language, ...labels.flatMap(Object.keys)]);
    this.draftText = JSON.stringify(this.getDraft());
  }

  /** Returns whether the draft has changed since the last call. */
  takeChange() {
    const previousText = this.draftText;
    this.draftText = JSON.stringify(this.getDraft());
    return this.draftText !== previousText;
  }

  getDraft() {
    return { definition: this.definition, settings: this.settings, name: this.name };
  }

  /** @param {Room} room */
  buildRequest(room) {
    const { name, title, period_hours: periodHours, fields, states } = this.definition;
    const [{ label }] = completeEntries([{ name: "title", label: title }], "");
    const usedNames = new Set(listForms(room.room).map((form) => form.name));
    // A retry must have the name of the first attempt, which the list may have by then.
    this.name ??= this.isNew ? createName(name || (label.en ?? selectLabel(label)), "form", usedNames) : name;
    const completeField = (/** @type {FormField} */ field) => {
      return { ...field, choices: field.type === "choice" ? completeEntries(field.choices, "choice") : [] };
    };
    const schedule = { period_hours: periodHours, utc_offset: this.settings.utcOffset };
    return {
      name: this.name,
      title: label,
      collectors: splitNames(this.settings.collectors),
      fields: completeEntries(fields, "field").map(completeField),
      ...(periodHours
        ? { ...schedule, exempt_camps: splitNames(this.settings.exemptCamps) }
        : { states: completeEntries(states, "state") }),
    };
  }

  /** @type {string | undefined} */
  name;

  /** @param {Label} label */
  renderLabelInputs(label) {
    /** @type {Record<string, string>} */
    const names = { ...LANGUAGE_NAMES, und: getText("editor.any_language") };
    return repeat(
      [...this.languages],
      (code) => code,
      (code) => renderTextInput(names[code] ?? code, label, code),
    );
  }

  /**
   * Renders `entries`, each of which the user can open, move up and remove.
   * @template {FormChoice} T
   * @param {T[]} entries
   * @param {StringKey} addLabel
   * @param {() => T} createEntry
   * @param {(entry: T) => unknown} [renderSettings]
   */
  renderEntries(entries, addLabel, createEntry, renderSettings = () => nothing) {
    const renderEntry = (/** @type {T} */ entry, /** @type {number} */ index) =>
      html`<details class="record" ?open=${entry.name === ""}>
        <summary>${renderLabel(removeEmptyTexts(entry.label))}</summary>
        ${this.renderLabelInputs(entry.label)} ${renderSettings(entry)}
        <div class="buttons">
          ${index > 0 ? renderChangeButton(getText("editor.move_up"), () => entries.splice(index - 1, 2, entry, entries[index - 1])) : nothing}
          ${renderChangeButton(getText("details.remove"), () => entries.splice(index, 1))}
        </div>
      </details>`;
    return html`<div>${repeat(entries, (entry) => entry, renderEntry)}</div>
      ${renderChangeButton(getText(addLabel), () => entries.push(createEntry()))}`;
  }

  /** @param {FormField} field */
  renderFieldSettings(field) {
    const handleType = (/** @type {{target: {value: FormField["type"]}}} */ event) => {
      field.type = event.target.value;
      while (field.type === "choice" && field.choices.length < 2) field.choices.push(createChoice());
      requestRender();
    };
    const handleRequired = (/** @type {{target: HTMLInputElement}} */ event) => (field.required = event.target.checked);
    return html`<select aria-label=${getText("editor.type")} @change=${handleType}>
        ${FIELD_TYPES.map((type) => html`<option value=${type} ?selected=${type === field.type}>${getText(`editor.${type}`)}</option>`)}
      </select>
      <label class="choice">
        <input type="checkbox" ?checked=${field.required} @change=${handleRequired} /> ${getText("editor.required")}
      </label>
      ${field.type === "choice" ? this.renderEntries(field.choices, "editor.add_choice", createChoice) : nothing}`;
  }

  renderSchedule() {
    const { definition, settings, isNew } = this;
    const handlePeriod = (/** @type {{target: HTMLSelectElement}} */ event) => {
      definition.period_hours = Number(event.target.value) || null;
      requestRender();
    };
    const describeHours = (/** @type {number} */ count) =>
      getText(count === 168 ? "editor.weekly" : count === 24 ? "editor.daily" : "editor.hourly", { count });
    const renderOption = (/** @type {number} */ hours) =>
      html`<option value=${hours} ?selected=${hours === definition.period_hours}>${describeHours(hours)}</option>`;
    const periodInputs = [
      renderTextInput(getText("editor.utc_offset"), settings, "utcOffset", !isNew),
      renderTextInput(getText("editor.exempt"), settings, "exemptCamps"),
    ];
    return html`<label>
        <small>${getText("editor.period")}</small>
        <select id="form-period" ?disabled=${!isNew} @change=${handlePeriod}>
          <option value="">${getText("editor.no_period")}</option>
          ${PERIOD_HOURS.map(renderOption)}
        </select>
      </label>
      ${definition.period_hours ? periodInputs : nothing}`;
  }

  renderFields() {
    const { definition, languages } = this;
    const otherLanguages = Object.entries(LANGUAGE_NAMES).filter(([code]) => !languages.has(code));
    const states = html`<h3>${getText("editor.states")}</h3>
      ${this.renderEntries(definition.states, "editor.add_state", createChoice)}`;
    return html`<h3>${getText("editor.title")}</h3>
      <div id="form-title">${this.renderLabelInputs(definition.title)}</div>
      <div class="buttons">
        ${otherLanguages.map(([code, name]) => renderChangeButton(`+ ${name}`, () => languages.add(code)))}
      </div>
      ${this.renderSchedule()} ${renderTextInput(getText("editor.collectors"), this.settings, "collectors")}
      <h3>${getText("editor.fields")}</h3>
      ${this.isNew ? nothing : html`<p class="muted">${getText("editor.change_hint")}</p>`}
      <div id="form-fields">
        ${this.renderEntries(definition.fields, "editor.add_field", createField, (field) => this.renderFieldSettings(field))}
      </div>
      ${definition.period_hours ? nothing : states}
      <p class="muted">${getText("editor.public_hint")}</p>`;
  }
}

/** @returns {FormChoice} */
function createChoice() {
  return { name: "", label: {} };
}

/** @returns {FormField} */
function createField() {
  return { ...createChoice(), type: "count", required: false, choices: [] };
}

/**
 * Says which value the server has refused. A cause without a string gets the server's English message.
 * @param {ApiError} error
 */
function renderRefusal({ refusal, cause }) {
  const key = `refusal.${refusal?.code}`;
  return hasString(key)
    ? html`<p id="refusal" class="muted">${getText(key, refusal)}</p>`
    : html`<p id="refusal" class="muted" dir="ltr" lang="en">${cause}</p>`;
}

/**
 * @param {Room} room
 * @param {Form | undefined} form The one to change.
 * @param {() => void} handleDone
 */
export function openEditorDialog(room, form, handleDone) {
  /** @type {LiveReply<{templates: FormDefinition[]}>} */
  const reply = new LiveReply();
  const dialog = createDialog("editor-dialog", reply);
  /** @type {StoredInput<ReturnType<FormEditor["getDraft"]>>} That of an earlier version would undo a later change. */
  const draft = new StoredInput(room.room, form?.version ?? "new", "definition");
  let restored = draft.load();
  let editor = restored
    ? Object.assign(new FormEditor(restored.definition, !form), restored)
    : form && new FormEditor(form, false);
  /** @type {unknown} */
  let refusal = nothing;
  const discardDraft = () => {
    editor?.takeChange();
    draft.remove();
    [restored, editor] = [null, form && new FormEditor(form, false)];
    requestRender();
  };

  /** @param {FormEditor} current */
  async function postForm(current) {
    refusal = nothing;
    const request = current.buildRequest(room);
    draft.save(current.getDraft());
    try {
      await callApi("POST", `${getRoomPath(room.room)}/forms`, request, { "Accept-Language": language });
    } catch (error) {
      if (error instanceof ApiError && error.reason === "invalid_form") refusal = renderRefusal(error);
      throw error;
    }
    draft.remove();
    await loadForms().catch(() => {});
    if (dialog.isOpen) handleDone();
  }

  /** @param {FormEditor} current */
  const renderEditor = (current) => {
    // These events follow the handler of the input or the button that has changed the definition.
    const saveDraft = () => current.takeChange() && draft.save(current.getDraft());
    return html`<form
      @submit=${handleSubmit(dialog.actionName, () => postForm(current))}
      @input=${saveDraft}
      @change=${saveDraft}
      @click=${saveDraft}
    >
      ${restored ? renderDraftNotice("editor.draft", discardDraft) : nothing} ${current.renderFields()}
      ${renderError(dialog.actionName)} ${refusal}
      <footer>
        <button id="post-form" class="primary" ?disabled=${isActionRunning(dialog.actionName)}>
          ${getText("editor.submit")}
        </button>
      </footer>
    </form>`;
  };
  const renderTemplate = (/** @type {string} */ title, /** @type {FormDefinition} */ definition) =>
    renderChangeButton(title, () => (editor = new FormEditor(definition, true)));
  const blank = {
    name: "",
    title: {},
    period_hours: 24,
    utc_offset: null,
    collectors: [],
    exempt_camps: [],
    fields: [createField()],
    states: [],
  };
  const renderTemplates = () =>
    html`<div id="templates">
      ${reply.render(({ templates }) => templates.map((template) => renderTemplate(selectLabel(template.title), template)))}
      ${renderTemplate(getText("editor.blank"), blank)}
    </div>`;
  dialog.open(
    () =>
      html`${renderHeading(dialog, getText(form ? "form.change" : "form.new"))}
      ${editor ? keyed(editor, renderEditor(editor)) : renderTemplates()}`,
  );
  if (!form) reply.load("forms/templates");
}
