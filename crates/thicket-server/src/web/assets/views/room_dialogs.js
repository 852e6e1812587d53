// Creating rooms, inviting users and room details.

import { callApi, getRoomPath } from "../api.js";
import { html, nothing } from "../libraries.js";
import { changeMembership, createRoom } from "../model/rooms.js";
import { formatAddress, store } from "../model/store.js";
import { getText } from "../strings.js";
import { renderUser } from "./common.js";
import { Dialog, renderNameSection } from "./dialog.js";

export function openCreateDialog() {
  const dialog = new Dialog("create-dialog");
  const fields = html`
    <label>${getText("create.name")} <input name="name" dir="auto" maxlength="64" autocomplete="off" required /></label>
    <label class="choice">
      <input type="radio" name="access" value="invite_only" checked /> ${getText("access.invite_only")}
    </label>
    <label class="choice"><input type="radio" name="access" value="open" /> ${getText("create.open")}</label>
    <label class="choice"><input type="checkbox" name="urgent" /> ${getText("create.urgent")}</label>
  `;
  const form = { title: getText("create.title"), submitLabel: getText("create.submit"), fields };
  dialog.open(() =>
    dialog.renderForm(form, ({ name, access, urgent }) =>
      createRoom({ name: name.trim(), access, urgent: Boolean(urgent) }),
    ),
  );
}

/**
 * @param {StringKey} title
 * @param {(address: string) => Promise<unknown>} action
 */
function promptForUser(title, action) {
  const dialog = new Dialog("user-dialog");
  /** @type {string[]} */
  let servers = [];
  const renderFields = () => html`
    <label>
      ${getText("user_name")}
      <input name="user" dir="auto" autocapitalize="none" autocomplete="off" spellcheck="false" required />
    </label>
    <label>
      ${getText("user.camp")}
      <select name="server" required>
        ${servers.map((name) => html`<option value=${name} ?selected=${name === store.identity.server}>${name}</option>`)}
      </select>
    </label>
    <p class="muted">${getText("user.hint")}</p>
  `;
  dialog.open(() =>
    dialog.renderForm(
      { title: getText(title), submitLabel: getText("user.submit"), fields: renderFields() },
      (fields) => action(formatAddress({ user: fields.user.trim(), server: fields.server })),
    ),
  );
  dialog.runAction(async () => (servers = (await callApi("GET", "servers")).servers.sort()));
}

export function openDirectDialog() {
  promptForUser("direct.title", (user) => createRoom({ access: "direct", invite: [user] }));
}

/** @param {RoomDetails} room */
function renderDetails(room) {
  const members = room.members.filter((member) => member.membership !== "left");
  const unreachable = typeof store.status === "object" ? store.status.unreachable_servers : [];
  const renderMember = (/** @type {RoomDetails["members"][0]} */ member) =>
    html`<li>${renderUser(member)} ${member.membership === "invited" ? getText("details.invited") : nothing}</li>`;
  return html`<h3>${getText(room.access === "open" ? "details.local_members" : "details.members")}</h3>
    <ul>
      ${members.map(renderMember)}
    </ul>
    ${renderNameSection(
      "details.unreachable",
      room.servers.filter((name) => unreachable.includes(name)),
    )}
    ${renderNameSection("details.camps", room.servers)}`;
}

/** @param {Room} room */
export function openDetailsDialog(room) {
  const dialog = new Dialog("details-dialog");
  /** @type {RoomDetails | undefined} */
  let details;
  const leaveRoom = () =>
    (room.access === "open" || confirm(getText("details.confirm_leave"))) &&
    dialog.runAction(() => changeMembership(room, "leave").then(() => dialog.close()));
  const inviteUser = () =>
    promptForUser("details.invite_title", (user) => callApi("POST", `${getRoomPath(room.room)}/invite`, { user }));
  const buttons = [
    html`<button id="leave" class="danger" @click=${leaveRoom}>${getText("details.leave")}</button>`,
    room.access === "invite_only"
      ? html`<button id="invite" @click=${inviteUser}>${getText("details.invite")}</button>`
      : nothing,
  ];
  dialog.open(
    () =>
      html`<div id="details">
          <h2 id="dialog-title" dir="auto">${room.name}</h2>
          ${details ? renderDetails(details) : nothing}
        </div>
        ${dialog.renderFooter(buttons)}`,
  );
  dialog.runAction(async () => (details = await callApi("GET", getRoomPath(room.room))));
}
