// Searching and exporting messages.

import { callApi, downloadFile, getPathId } from "../api.js";
import { html, nothing } from "../libraries.js";
import { isMessage, MessageCache } from "../model/message_cache.js";
import { getRoomLink, getSender, isActionRunning, requestRender, runAction, store } from "../model/store.js";
import { openTimeline } from "../model/timeline.js";
import { formatTime, getText, hasDecimalComma } from "../strings.js";
import { readFields, renderError, renderUser } from "./common.js";
import { Dialog } from "./dialog.js";
import { renderTexts } from "./relations.js";

/** The fields of a search's response that say why the server may lack matching messages. */
const MISSING_HISTORY_REASONS = /** @type {const} */ (["has_earlier", "catching_up", "unreachable", "urgent_only"]);

/** @param {Record<string, string | undefined>} initialFields */
function renderSelectionFields({ room: roomId, since = "", until = "" }) {
  const rooms = [...store.rooms.values()].filter((room) => room.membership === "joined");
  return html`<label>
      ${getText("search.room")}
      <select name="room">
        <option value="">${getText("search.all_rooms")}</option>
        ${rooms.map(({ room, name }) => html`<option value=${room} ?selected=${room === roomId}>${name}</option>`)}
      </select>
    </label>
    <div class="period">
      <label
        >${getText("search.since")} <input name="since" value=${since} type="date" min="1971-01-01" max="9999-12-31"
      /></label>
      <label
        >${getText("search.until")} <input name="until" value=${until} type="date" min="1971-01-01" max="9999-12-31"
      /></label>
    </div>`;
}

/**
 * Returns the API's parameters for the fields of `renderSelectionFields`. Both days are included, in local time.
 * @param {Record<string, string>} fields
 */
function buildSelection({ room, since, until }) {
  const parameters = new URLSearchParams(room ? { room: getPathId(room) } : {});
  if (since) parameters.set("since_ms", `${Date.parse(`${since}T00:00`)}`);
  if (until) parameters.set("until_ms", `${Date.parse(`${until}T24:00`)}`);
  return parameters;
}

/** @param {Record<string, string>} searchFields */
function openExportDialog(searchFields) {
  const dialog = new Dialog("export-dialog");
  const exportMessages = (/** @type {Record<string, string>} */ fields) => {
    const parameters = buildSelection(fields);
    parameters.set("delimiter", fields.delimiter);
    const nameParts = [store.rooms.get(fields.room)?.name ?? "thicket", fields.since, fields.until];
    return downloadFile(`export?${parameters}`, `${nameParts.filter(Boolean).join("_")}.csv`);
  };
  const renderFields = () =>
    html`${renderSelectionFields(searchFields)}
      <label>
        ${getText("export.delimiter")}
        <select name="delimiter">
          <option value="comma">${getText("export.comma")}</option>
          <option value="semicolon" ?selected=${hasDecimalComma}>${getText("export.semicolon")}</option>
        </select>
      </label>`;
  const form = { title: getText("export.title"), submitLabel: getText("export.submit") };
  dialog.open(() => dialog.renderForm({ ...form, fields: renderFields() }, exportMessages));
}

/**
 * @param {Message} message
 * @param {Dialog} dialog
 */
function renderResult(message, dialog) {
  const room = store.rooms.get(message.room);
  if (room?.membership !== "joined" || message.withdrawn) return nothing;
  const showMessage = () => {
    location.hash = getRoomLink(room);
    openTimeline(room.room, message.message_id);
    dialog.close();
  };
  return html`<li class="message ${message.priority}">
    <div class="sender">${renderUser(getSender(message))}</div>
    ${message.corrects ? html`<p class="label">${getText("relation.correction")}</p>` : nothing} ${renderTexts(message)}
    <small>
      <bdi>${room.name}</bdi> · ${getText("message.sent", { time: formatTime(message.sent_at_ms) })} ·
      ${message.shown_at_ms === null ? `${getText("message.held")} ·` : nothing}
      <button class="link" @click=${showMessage}>${getText("search.show")}</button>
    </small>
  </li>`;
}

/** @param {MessageCache | undefined} results */
function setSearchResults(results) {
  store.searchResults?.refreshOutdated.stop();
  store.searchResults = results;
}

let searchCount = 0;

/** One query and the pages of it that have been loaded. A later query replaces it, even while a page is on its way. */
class Search {
  actionName = `search ${++searchCount}`;
  results = new MessageCache();
  hasMore = true;
  unsearchedCount = 0;
  /** @type {Set<StringKey>} */
  warnings = new Set();

  /** @param {Record<string, string>} fields */
  constructor(fields) {
    this.parameters = buildSelection(fields);
    this.parameters.set("query", fields.query);
  }

  /** The server ends a page after a second of scanning, so this continues until a page has a result. */
  loadResults() {
    const previousCount = this.results.entries.size;
    return runAction(this.actionName, async () => {
      while (this.hasMore && this.results.entries.size === previousCount && store.searchResults === this.results) {
        const { changeCount } = this.results;
        const page = await callApi("GET", `search?${this.parameters}`);
        for (const message of page.messages) this.results.addEntry(message, changeCount);
        this.unsearchedCount += page.unsearched_count;
        for (const reason of MISSING_HISTORY_REASONS) if (page[reason]) this.warnings.add(`search.${reason}`);
        this.hasMore = page.next !== null;
        this.parameters.set("before", page.next);
        requestRender();
      }
    });
  }
}

/** @param {Search} search */
function renderProgress(search) {
  if (isActionRunning(search.actionName)) return html`<p class="muted">${getText("search.running")}</p>`;
  if (search.results.entries.size === 0) return search.hasMore ? nothing : html`<p>${getText("search.none")}</p>`;
  if (!search.hasMore) return nothing;
  return html`<button id="more-results" @click=${() => search.loadResults()}>${getText("timeline.earlier")}</button>`;
}

/** @param {Search} search */
function renderWarnings({ warnings, unsearchedCount }) {
  const texts = [...warnings].map((key) => getText(key));
  if (unsearchedCount > 0) texts.push(getText("search.unsearched", { number: unsearchedCount }));
  return texts.map((text) => html`<p class="gap">${text}</p>`);
}

export function openSearchDialog() {
  const dialog = new Dialog("search-dialog", () => setSearchResults(undefined));
  /** @type {Search | undefined} */
  let search;
  const startSearch = (/** @type {SubmitEvent & {target: HTMLFormElement}} */ event) => {
    event.preventDefault();
    search = new Search(readFields(event.target));
    setSearchResults(search.results);
    search.loadResults();
  };
  const exportSelection = () =>
    openExportDialog(readFields(/** @type {HTMLFormElement} */ (document.querySelector("#search-dialog form"))));
  const exportButton = html`<button id="export" @click=${exportSelection}>${getText("export.title")}</button>`;
  dialog.open(
    () =>
      html`<form @submit=${startSearch}>
          <h2 id="dialog-title">${getText("search.title")}</h2>
          <input name="query" type="search" dir="auto" aria-label=${getText("search.title")} required autofocus />
          ${renderSelectionFields({})}
          <button class="primary">${getText("search.title")}</button>
        </form>
        <div id="search-outcome">
          <div role="status">${search ? renderWarnings(search) : nothing}</div>
          <ol id="search-results">
            ${[...(search?.results.entries.values() ?? [])].filter(isMessage).map((message) => renderResult(message, dialog))}
          </ol>
          <div id="search-progress" role="status">
            ${search ? [renderProgress(search), renderError(search.actionName)] : nothing}
          </div>
        </div>
        ${dialog.renderFooter(exportButton)}`,
  );
}
