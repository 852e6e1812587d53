// Asks for a person: by name, or from the list of their camp.

import { callApi } from "../api.js";
import { html, live, nothing } from "../libraries.js";
import { formatAddress, runAction, store } from "../model/store.js";
import { sleep } from "../scheduling.js";
import { getText } from "../strings.js";
import { renderError, renderUser } from "./common.js";
import { Dialog } from "./dialog.js";

const POLL_INTERVAL_MS = 2000;
/** The server accepts a search of 64 bytes, and a character has up to 4. */
const MAX_SEARCH_LENGTH = 16;

class UserPicker {
  dialog = new Dialog("user-dialog");
  /** @type {string[]} */
  servers = [];
  server = store.identity.server;
  name = "";
  /** @type {UserList | undefined} */
  list;
  /** Rises with each load, so that an earlier one stops. */
  loadCount = 0;

  /**
   * Only `POST` uses the links, so typing and choosing a camp cost no airtime.
   * @param {"GET" | "POST"} method
   */
  async loadList(method) {
    const loadNumber = ++this.loadCount;
    const search = [...this.name.trim()].slice(0, MAX_SEARCH_LENGTH).join("");
    const path = `servers/${encodeURIComponent(this.server)}/users?${new URLSearchParams({ search })}`;
    const isCurrent = () => this.dialog.isOpen && loadNumber === this.loadCount;
    for (let nextMethod = method; isCurrent(); nextMethod = "GET") {
      await runAction(`${this.dialog.actionName} list ${loadNumber}`, async () => {
        const list = await callApi(nextMethod, path);
        if (isCurrent()) this.list = list;
      });
      if (this.list?.state !== "fetching") return;
      await sleep(POLL_INTERVAL_MS);
    }
  }

  /** @param {{name?: string, server?: string, list?: undefined}} fields */
  setFields(fields) {
    Object.assign(this, fields);
    this.loadList("GET");
  }

  /** @param {UserList} list */
  renderList({ users, state }) {
    const renderChoice = (/** @type {UserAddress} */ user) =>
      html`<li>
        <button
          type="button"
          aria-pressed=${user.user === this.name}
          @click=${() => this.setFields({ name: user.user })}
        >
          ${renderUser(user)}
        </button>
      </li>`;
    const fetchButton = html`<button type="button" id="fetch-users" @click=${() => this.loadList("POST")}>
      ${getText("user.fetch", { camp: this.server })}
    </button>`;
    const notes = {
      complete: users.length === 0 ? getText("user.none") : nothing,
      truncated: getText("user.truncated"),
      fetching: getText("user.fetching", { camp: this.server }),
      outdated: fetchButton,
    };
    return html`<ul id="user-list">
        ${users.map(renderChoice)}
      </ul>
      <p id="user-list-state" class="muted" role="status">${notes[state]}</p>`;
  }

  renderFields() {
    return html`
      <label>
        ${getText("user.camp")}
        <select
          name="server"
          required
          @change=${(/** @type {{target: HTMLSelectElement}} */ event) =>
            this.setFields({ server: event.target.value, list: undefined })}
        >
          ${this.servers.map((name) => html`<option value=${name} ?selected=${name === this.server}>${name}</option>`)}
        </select>
      </label>
      <label>
        ${getText("user_name")}
        <input
          name="user"
          dir="auto"
          autocapitalize="none"
          autocomplete="off"
          spellcheck="false"
          required
          .value=${live(this.name)}
          @input=${(/** @type {{target: HTMLInputElement}} */ event) => this.setFields({ name: event.target.value })}
        />
      </label>
      ${this.list ? this.renderList(this.list) : nothing}
      ${renderError(`${this.dialog.actionName} list ${this.loadCount}`)}
      <p class="muted">${getText("user.hint")}</p>
    `;
  }
}

/**
 * @param {StringKey} title
 * @param {(address: string) => Promise<unknown>} action
 */
export function promptForUser(title, action) {
  const picker = new UserPicker();
  const { dialog } = picker;
  dialog.open(() =>
    dialog.renderForm(
      { title: getText(title), submitLabel: getText("user.submit"), fields: picker.renderFields() },
      (fields) => action(formatAddress({ user: fields.user.trim(), server: fields.server })),
    ),
  );
  dialog.runAction(async () => (picker.servers = (await callApi("GET", "servers")).servers.sort()));
  picker.loadList("GET");
}
