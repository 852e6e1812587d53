// Parts that the views of forms share.

import { callApi, downloadFile } from "../../api.js";
import { html, nothing } from "../../libraries.js";
import { formListeners, getFormPath, getInputText, selectLabel } from "../../model/forms.js";
import { isActionRunning, requestRender } from "../../model/store.js";
import { coalesceCalls } from "../../scheduling.js";
import { formatCount, formatPeriod, getText, hasDecimalComma } from "../../strings.js";
import { Dialog } from "../dialog.js";

/** The answers of many camps arrive within a minute, and a period's reply can have a megabyte. */
const REFRESH_INTERVAL_MS = 3000;

/**
 * The reply to a `GET` request, which is loaded again whenever a form changes and after a failure.
 * @template T
 */
export class LiveReply {
  /** @type {T | undefined} Unset until the reply for the present path has arrived. */
  value;
  /** The failure of the last load, if it has failed. */
  error = "";
  /** @type {() => void} */
  refresh = () => {};

  /** @param {string} path */
  load(path) {
    this.stop();
    [this.value, this.error] = [undefined, ""];
    const refresh = coalesceCalls(REFRESH_INTERVAL_MS, async () => {
      if (this.refresh !== refresh) return;
      try {
        const value = await callApi("GET", path);
        if (this.refresh === refresh) [this.value, this.error] = [value, ""];
      } catch (error) {
        if (this.refresh === refresh) this.error = /** @type {Error} */ (error).message;
        throw error;
      } finally {
        requestRender();
      }
    });
    formListeners.add((this.refresh = refresh));
    refresh();
    requestRender();
  }

  stop() {
    formListeners.delete(this.refresh);
    this.refresh = () => {};
  }

  /** @param {(value: T) => unknown} renderValue */
  render(renderValue) {
    const error = this.value ? `${getText("form.outdated")} ${this.error}` : this.error;
    const loading = this.error ? nothing : html`<p class="muted" role="status">${getText("timeline.loading")}</p>`;
    return html`${this.error ? html`<p class="error" role="alert">${error}</p>` : nothing}
    ${this.value ? renderValue(this.value) : loading}`;
  }
}

/**
 * Returns a dialog that stops `replies` when it closes.
 * @param {string} id
 * @param {{stop(): void}[]} replies
 */
export function createDialog(id, ...replies) {
  return new Dialog(id, () => replies.forEach((reply) => reply.stop()));
}

/** @param {Label} label */
export function renderLabel(label) {
  return html`<bdi>${selectLabel(label)}</bdi>`;
}

/**
 * The button comes first, since what follows can be long and opening the dialog scrolls to it.
 * @param {Dialog} dialog
 * @param {unknown} title
 */
export function renderHeading(dialog, title) {
  return html`<div class="heading">
    <h2 id="dialog-title">${title}</h2>
    <button type="button" autofocus @click=${() => dialog.close()}>${getText("close")}</button>
  </div>`;
}

/**
 * @param {Form} form
 * @param {string} period
 */
export function describePeriod(form, period) {
  const text = formatPeriod(period);
  return form.period_hours === 168 ? getText("form.week", { date: text }) : text;
}

/**
 * Time runs from left to right, as in the plot.
 * @param {Form} form
 * @param {FormPeriod} reply
 * @param {(period: string) => void} selectPeriod
 */
export function renderPeriodNavigation(form, { period, previous, next }, selectPeriod) {
  const renderButton = (/** @type {string | null} */ target, /** @type {"earlier" | "later"} */ direction) =>
    html`<button
      type="button"
      aria-label=${getText(`form.${direction}`)}
      ?disabled=${!target}
      @click=${() => target && selectPeriod(target)}
    >
      ${direction === "earlier" ? "‹" : "›"}
    </button>`;
  return html`<div id="period-navigation" dir="ltr">
    ${renderButton(previous, "earlier")}
    <p>
      <strong dir="auto">${describePeriod(form, period)}</strong>
      <small><bdi dir="ltr">UTC${form.utc_offset}</bdi></small>
    </p>
    ${renderButton(next, "later")}
  </div>`;
}

/**
 * @param {FormChoice[]} choices
 * @param {string} name
 */
export function describeChoice(choices, name) {
  return selectLabel(choices.find((choice) => choice.name === name)?.label ?? { und: name });
}

/**
 * Renders each value of `answer`. A column of an earlier version is left out unless it has one.
 * @param {Form} form
 * @param {FormAnswer} answer
 */
export function renderValues(form, answer) {
  const renderValue = (/** @type {FormField} */ column, /** @type {number} */ index) => {
    const text = getInputText(answer, column);
    if (text === "" && index >= form.fields.length) return nothing;
    const content = {
      count: () => formatCount(Number(text)),
      choice: () => describeChoice(column.choices, text),
      text: () => text,
      position: () => html`<bdi dir="ltr">${text}</bdi>`,
    };
    const unknown = html`<span class="muted">${column.type === "text" ? "–" : getText("form.unknown")}</span>`;
    return html`<dt>${renderLabel(column.label)}</dt>
      <dd class=${text === "" ? "" : column.type}><bdi>${text === "" ? unknown : content[column.type]()}</bdi></dd>`;
  };
  return html`<dl class="values">${form.columns.map(renderValue)}</dl>`;
}

/**
 * @param {boolean} isShown
 * @param {string} text
 */
export function renderNotice(isShown, text) {
  return isShown ? html`<p class="gap" role="status">${text}</p>` : nothing;
}

/**
 * @param {StringKey} text
 * @param {() => void} discardDraft
 */
export function renderDraftNotice(text, discardDraft) {
  return html`<p id="draft-notice" class="gap">
    ${getText(text)}
    <button type="button" class="link" @click=${discardDraft}>${getText("form.discard")}</button>
  </p>`;
}

/**
 * @param {Dialog} dialog
 * @param {Form} form
 */
export function renderExportButton(dialog, form) {
  const path = `${getFormPath(form)}/export?delimiter=${hasDecimalComma ? "semicolon" : "comma"}`;
  const download = () => dialog.runAction(() => downloadFile(path, `${form.name}.csv`));
  return html`<button id="export-answers" ?disabled=${isActionRunning(dialog.actionName)} @click=${download}>
    ${getText("export.title")}
  </button>`;
}
