// Searching and exporting messages.

import { callApi, downloadFile, getPathId } from "../api.js";
import { html, nothing } from "../libraries.js";
import { isMessage, MessageCache } from "../model/message_cache.js";
import { getRoomLink, getSelectedRoom, getSender, isActionRunning, requestRender, store } from "../model/store.js";
import { openTimeline } from "../model/timeline.js";
import { formatTime, getText } from "../strings.js";
import { handleSubmit, renderUser } from "./common.js";
import { Dialog } from "./dialog.js";
import { renderTexts } from "./relations.js";

/** The fields of a search's response that say why the server may lack matching messages. */
const MISSING_HISTORY_REASONS = /** @type {const} */ (["has_earlier", "catching_up", "urgent_only"]);

/** @param {string | undefined} roomId The room that is selected at first. */
function renderSelectionFields(roomId) {
  const rooms = [...store.rooms.values()].filter((room) => room.membership === "joined");
  return html`<label>
      ${getText("search.room")}
      <select name="room">
        <option value="">${getText("search.all_rooms")}</option>
        ${rooms.map(({ room, name }) => html`<option value=${room} ?selected=${room === roomId}>${name}</option>`)}
      </select>
    </label>
    <div class="period">
      <label>${getText("search.since")} <input name="since" type="date" min="1971-01-01" max="9999-12-31" /></label>
      <label>${getText("search.until")} <input name="until" type="date" min="1971-01-01" max="9999-12-31" /></label>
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

export function openExportDialog() {
  const [dialog, roomId] = [new Dialog("export-dialog"), getSelectedRoom()?.room];
  const exportMessages = (/** @type {Record<string, string>} */ fields) => {
    const parameters = buildSelection(fields);
    parameters.set("delimiter", fields.delimiter);
    const nameParts = [store.rooms.get(fields.room)?.name ?? "thicket", fields.since, fields.until];
    return downloadFile(`export?${parameters}`, `${nameParts.filter(Boolean).join("_")}.csv`);
  };
  // A spreadsheet expects semicolons where the decimal mark is the comma.
  const hasDecimalComma = (0.5).toLocaleString(navigator.language).includes(",");
  const renderFields = () =>
    html`${renderSelectionFields(roomId)}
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
    ${renderTexts(message)}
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

export function openSearchDialog() {
  const dialog = new Dialog("search-dialog", () => setSearchResults(undefined));
  /** @type {{parameters: URLSearchParams, results: MessageCache, hasMore: boolean, unsearchedCount: number, warnings: Set<StringKey>} | undefined} */
  let search;
  // The server ends a page after a second of scanning, so a page may be empty.
  const loadResults = async () => {
    const previousCount = search?.results.entries.size;
    while (search?.hasMore && search.results.entries.size === previousCount && dialog.isOpen) {
      const { changeCount } = search.results;
      const page = await callApi("GET", `search?${search.parameters}`);
      for (const message of page.messages) search.results.addEntry(message, changeCount);
      search.unsearchedCount += page.unsearched_count;
      for (const reason of MISSING_HISTORY_REASONS) if (page[reason]) search.warnings.add(`search.${reason}`);
      search.hasMore = page.next !== null;
      search.parameters.set("before", page.next);
      requestRender();
    }
  };
  const startSearch = handleSubmit(dialog.actionName, (fields) => {
    search = {
      parameters: buildSelection(fields),
      results: new MessageCache(),
      hasMore: true,
      unsearchedCount: 0,
      warnings: new Set(),
    };
    setSearchResults(search.results);
    search.parameters.set("query", fields.query);
    return loadResults();
  });
  const renderOutcome = () => {
    if (isActionRunning(dialog.actionName)) return html`<p class="muted">${getText("search.running")}</p>`;
    if (!search?.hasMore) return search?.results.entries.size === 0 ? html`<p>${getText("search.none")}</p>` : nothing;
    if (search.results.entries.size === 0) return nothing;
    return html`<button id="more-results" @click=${() => dialog.runAction(loadResults)}>
      ${getText("timeline.earlier")}
    </button>`;
  };
  const exportButton = html`<button id="export" @click=${openExportDialog}>${getText("export.title")}</button>`;
  dialog.open(
    () =>
      html`<form @submit=${startSearch}>
          <h2 id="dialog-title">${getText("search.title")}</h2>
          <input name="query" type="search" dir="auto" aria-label=${getText("search.title")} required autofocus />
          ${renderSelectionFields(undefined)}
          <button class="primary">${getText("search.title")}</button>
        </form>
        <ol id="search-results">
          ${[...(search?.results.entries.values() ?? [])].filter(isMessage).map((message) => renderResult(message, dialog))}
        </ol>
        <div id="search-outcome" role="status">
          ${renderOutcome()} ${[...(search?.warnings ?? [])].map((key) => html`<p class="gap">${getText(key)}</p>`)}
          ${search?.unsearchedCount ? html`<p>${getText("search.unsearched", { number: search.unsearchedCount })}</p>` : nothing}
        </div>
        ${dialog.renderFooter(exportButton)}`,
  );
}
