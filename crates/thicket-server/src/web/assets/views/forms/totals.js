// What a collector sees of a form with periods: the totals, their plot, the missing camps and each camp's answer.

import { callApi } from "../../api.js";
import { html, nothing } from "../../libraries.js";
import { getFormPath, getInputText, getLatestForm, selectLabel } from "../../model/forms.js";
import { isActionRunning, requestRender, store } from "../../model/store.js";
import { formatCount, formatTime, getText } from "../../strings.js";
import { renderError } from "../common.js";
import { renderNameSection } from "../dialog.js";
import { describeAnswer } from "./answer.js";
import {
  createDialog,
  describeChoice,
  LiveReply,
  renderExportButton,
  renderHeading,
  renderLabel,
  renderNotice,
  renderPeriodNavigation,
  renderValues,
} from "./common.js";
import { renderPlot } from "./plot.js";

/** A filter by name finds the others. */
const MAX_LISTED_ANSWER_COUNT = 20;

/**
 * @param {FormField} column
 * @param {FormTotal} total
 * @param {FormAnswer[]} answers
 */
function renderTotal(column, total, answers) {
  const choices = Object.entries(total.choices ?? {}).filter(([, count]) => count > 0);
  const lines = choices.map(
    ([name, count]) => html`<div><bdi>${describeChoice(column.choices, name)}</bdi>: ${formatCount(count)}</div>`,
  );
  const unknownCamps = answers.filter((answer) => getInputText(answer, column) === "").map(({ camp }) => camp);
  const unknownList = html`<details>
    <summary>${getText("form.unknown_at", { count: unknownCamps.length })}</summary>
    <p dir="auto">${unknownCamps.join(", ")}</p>
  </details>`;
  const value = total.sum === null ? lines : html`<bdi dir="ltr">${formatCount(total.sum)}</bdi>`;
  return html`<tr data-name=${column.name}>
    <th scope="row">
      ${renderLabel(column.label)} ${unknownCamps.length > 0 && total.known_count > 0 ? unknownList : nothing}
    </th>
    <td>${total.known_count === 0 ? html`<span class="muted">${getText("form.unknown")}</span>` : value}</td>
  </tr>`;
}

/**
 * Lists what a plot can show: each count, and each choice of a field.
 * @param {Form} form
 */
function listSeries(form) {
  return form.columns.flatMap(({ name, type, label, choices }) => {
    if (type === "count") return [{ key: name, name, label: selectLabel(label), choice: "" }];
    return choices.map((choice) => {
      const text = `${selectLabel(label)}: ${selectLabel(choice.label)}`;
      return { key: `${name} ${choice.name}`, name, label: text, choice: choice.name };
    });
  });
}

class TotalsView {
  /** @type {LiveReply<FormPeriod>} */
  period = new LiveReply();
  /** @type {LiveReply<{periods: FormTotals[]}>} */
  series = new LiveReply();
  dialog = createDialog("totals-dialog", this.period, this.series);
  selectedPeriod = "";
  seriesKey = "";
  campFilter = "";
  /** @type {{period: string, count: number} | undefined} */
  sentReminder;

  /** @param {Form} form */
  constructor(form) {
    this.openedForm = form;
  }

  get form() {
    return getLatestForm(this.openedForm);
  }

  selectPeriod = (/** @type {string} */ period) => {
    this.selectedPeriod = period;
    if (!isActionRunning(this.dialog.actionName)) store.actions.delete(this.dialog.actionName);
    this.period.load(`${getFormPath(this.form)}/periods/${period}`);
  };

  /** @param {FormTotals[]} periods */
  renderSeries(periods) {
    const options = listSeries(this.form);
    const series = options.find(({ key }) => key === this.seriesKey) ?? options[0];
    if (!series || periods.length === 0) return nothing;
    const points = periods.map(({ period, answered_count: answeredCount, missing_count: missingCount, totals }) => {
      const total = totals[series.name];
      const knownCount = total?.known_count ?? 0;
      const value = knownCount === 0 ? null : (total.sum ?? total.choices?.[series.choice] ?? 0);
      return { period, value, share: knownCount / Math.max(1, answeredCount + missingCount) };
    });
    const handleChange = (/** @type {{target: HTMLSelectElement}} */ event) => {
      this.seriesKey = event.target.value;
      requestRender();
    };
    return html`<select id="plot-series" aria-label=${getText("form.plot")} @change=${handleChange}>
        ${options.map(({ key, label }) => html`<option value=${key} ?selected=${key === series.key}>${label}</option>`)}
      </select>
      ${renderPlot(points, this.selectedPeriod, this.selectPeriod)}`;
  }

  /** @param {FormPeriod} reply */
  renderMissingCamps({ period, missing, reminded_at_ms: remindedAtMs }) {
    if (!missing?.length) return nothing;
    const sendReminder = async () => {
      const { camp_count: count } = await callApi("POST", `${getFormPath(this.form)}/periods/${period}/reminders`);
      this.sentReminder = { period, count };
      this.period.refresh();
    };
    const listCamps = (/** @type {boolean} */ isReachable) =>
      missing.filter(({ reachable }) => reachable === isReachable).map(({ camp }) => camp);
    const notes = [
      this.sentReminder?.period === period && getText("form.reminded", { count: this.sentReminder.count }),
      remindedAtMs && getText("form.last_reminder", { time: formatTime(remindedAtMs) }),
    ];
    const button = html`<button
      id="remind"
      ?disabled=${isActionRunning(this.dialog.actionName)}
      @click=${() => this.dialog.runAction(sendReminder)}
    >
      ${getText("form.remind", { count: missing.length })}
    </button>`;
    return html`<div id="missing-camps">
        ${renderNameSection("form.missing", listCamps(true))} ${renderNameSection("form.unreachable", listCamps(false))}
      </div>
      ${this.form.closed ? nothing : button}
      <p id="reminder-notes" class="muted" role="status">${notes.filter(Boolean).join(" ")}</p>`;
  }

  /** @param {FormAnswer[]} answers */
  renderAnswers(answers) {
    if (answers.length === 0) return nothing;
    const matches = answers.filter(({ camp }) => camp.includes(this.campFilter.trim().toLowerCase()));
    const handleInput = (/** @type {{target: HTMLInputElement}} */ event) => {
      this.campFilter = event.target.value;
      requestRender();
    };
    const renderAnswer = (/** @type {FormAnswer} */ answer) =>
      html`<details>
        <summary><bdi>${answer.camp}</bdi> <small>${describeAnswer(answer)}</small></summary>
        ${renderValues(this.form, answer)}
      </details>`;
    const filter = html`<input
        type="search"
        aria-label=${getText("user.camp")}
        placeholder=${getText("user.camp")}
        value=${this.campFilter}
        @input=${handleInput}
      />
      <p class="muted">
        ${getText("form.shown", { number: Math.min(matches.length, MAX_LISTED_ANSWER_COUNT), total: answers.length })}
      </p>`;
    return html`<div id="camp-answers">
      <h3>${getText("form.answers")}</h3>
      ${answers.length > MAX_LISTED_ANSWER_COUNT || this.campFilter ? filter : nothing}
      ${matches.slice(0, MAX_LISTED_ANSWER_COUNT).map(renderAnswer)}
    </div>`;
  }

  /** @param {FormPeriod} reply */
  renderSummary(reply) {
    const { form } = this;
    if (!reply.summary) return html`<p class="error" role="alert">${getText("error.not_collector")}</p>`;
    const { answered_count: answeredCount, missing_count: missingCount, totals } = reply.summary;
    const isListed = (/** @type {FormField} */ { name, type }, /** @type {number} */ index) =>
      ["count", "choice"].includes(type) &&
      totals[name] &&
      (index < form.fields.length || totals[name].known_count > 0);
    return html`${renderPeriodNavigation(form, reply, this.selectPeriod)}
      <p id="coverage" class=${missingCount > 0 ? "partial" : ""} role="status">
        ${getText("form.coverage", { answered: formatCount(answeredCount), total: formatCount(answeredCount + missingCount) })}
      </p>
      ${renderNotice(reply.catching_up, getText("form.catching_up"))}
      <table id="totals">
        <tbody>
          ${form.columns.filter(isListed).map((column) => renderTotal(column, totals[column.name], reply.answers))}
        </tbody>
      </table>
      ${this.renderMissingCamps(reply)}`;
  }

  render() {
    const { dialog, form } = this;
    return html`${renderHeading(dialog, renderLabel(form.title))}
    ${this.series.render(({ periods }) => this.renderSeries(periods))}
    ${this.period.render((reply) => this.renderSummary(reply))} ${renderError(dialog.actionName)}
    ${renderExportButton(dialog, form)} ${this.renderAnswers(this.period.value?.answers ?? [])}`;
  }
}

/** @param {Form} form It has periods. */
export function openTotalsDialog(form) {
  const view = new TotalsView(form);
  view.dialog.open(() => view.render());
  view.selectPeriod(form.current_period ?? "");
  view.series.load(`${getFormPath(form)}/periods`);
}
