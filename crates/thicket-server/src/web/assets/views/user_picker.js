// Asks for a person: by name, or from the list of their camp.

import { callApi } from "../api.js";
import { html, live, nothing } from "../libraries.js";
import { formatAddress, getSender, runAction, store } from "../model/store.js";
import { sleep } from "../scheduling.js";
import { getText } from "../strings.js";
import { renderError, renderUser } from "./common.js";
import { Dialog } from "./dialog.js";

const POLL_INTERVAL_MS = 2000;
/** The server accepts a search of 64 bytes, and a character has up to 4. */
const MAX_SEARCH_LENGTH = 16;

const caseInsensitiveCollator = new Intl.Collator("en", { sensitivity: "accent" });

/**
 * @param {string} server
 * @param {string} name A part of a user name or of a display name.
 */
function getListPath(server, name) {
  const search = [...name.trim()].slice(0, MAX_SEARCH_LENGTH).join("");
  return `servers/${encodeURIComponent(server)}/users?${new URLSearchParams({ search })}`;
}

/**
 * Returns the address of the user who is named `name`. The field also searches the list, so `name` may be only a part of
 * a user name, or a display name.
 * @param {string} name
 * @param {string} server
 */
async function resolveUser(name, server) {
  /** @type {UserList} */
  const { users, state } = await callApi("GET", getListPath(server, name));
  // A list can be older than an account, and omits the users for whom a service token acts.
  const senders = (store.timeline?.cache.listMessages() ?? []).map(getSender);
  const knownUsers = [...users, ...senders].filter((address) => address.server === server);
  const match =
    knownUsers.find(({ user }) => user === name) ??
    knownUsers.find(({ user }) => caseInsensitiveCollator.compare(user, name) === 0);
  const address = formatAddress(match ?? { user: name, server });
  // The server or the room reports a name that matches nobody.
  if (match || users.length === 0) return address;
  if (state !== "complete" && confirm(getText("user.confirm_unlisted", { user: address }))) return address;
  throw new Error(getText("user.unlisted", { user: address }));
}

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
    const path = getListPath(this.server, this.name);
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

  /** @param {boolean} isInvitation */
  renderFields(isInvitation) {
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
      ${isInvitation ? html`<p class="muted">${getText("user.hint")}</p>` : nothing}
    `;
  }
}

/**
 * @param {StringKey} title
 * @param {boolean} isInvitation
 * @param {(address: string) => Promise<unknown>} action
 */
export function promptForUser(title, isInvitation, action) {
  const picker = new UserPicker();
  const { dialog } = picker;
  dialog.open(() =>
    dialog.renderForm(
      { title: getText(title), submitLabel: getText("user.submit"), fields: picker.renderFields(isInvitation) },
      async (fields) => action(await resolveUser(fields.user.trim(), fields.server)),
    ),
  );
  dialog.runAction(async () => (picker.servers = (await callApi("GET", "servers")).servers.sort()));
  picker.loadList("GET");
}
