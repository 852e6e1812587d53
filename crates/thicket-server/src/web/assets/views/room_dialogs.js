// Creating rooms, room details and administration.

import { callApi, getRoomPath } from "../api.js";
import { html, live, nothing } from "../libraries.js";
import { changeMembership, createRoom } from "../model/rooms.js";
import { formatAddress, store } from "../model/store.js";
import { getText } from "../strings.js";
import { renderUser } from "./common.js";
import { Dialog, renderNameSection } from "./dialog.js";
import { renderFormsButton } from "./forms/list.js";
import { promptForUser } from "./user_picker.js";

export function openCreateDialog() {
  const dialog = new Dialog("create-dialog");
  const fields = html`
    <label>${getText("create.name")} <input name="name" dir="auto" maxlength="64" autocomplete="off" required /></label>
    <label class="choice">
      <input type="radio" name="access" value="invite_only" checked /> ${getText("access.invite_only")}
    </label>
    <label class="choice"><input type="radio" name="access" value="open" /> ${getText("create.open")}</label>
    <label class="choice" id="history-choice">
      <input type="checkbox" name="hides_history" /> ${getText("create.hides_history")}
    </label>
    <label class="choice"><input type="checkbox" name="urgent" /> ${getText("create.urgent")}</label>
    <label class="choice"><input type="checkbox" name="signed" /> ${getText("create.signed")}</label>
  `;
  const form = { title: getText("create.title"), submitLabel: getText("create.submit"), fields };
  dialog.open(() =>
    dialog.renderForm(form, ({ name, access, urgent, signed, hides_history: hidesHistory }) =>
      createRoom({
        name: name.trim(),
        access,
        urgent: Boolean(urgent),
        signed: Boolean(signed),
        hides_earlier_messages: access !== "open" && Boolean(hidesHistory),
      }),
    ),
  );
}

export function openDirectDialog() {
  promptForUser("direct.title", true, (user) => createRoom({ access: "direct", invite: [user] }));
}

/** @typedef {(method: string, action: string, body: object) => unknown} RoomRequester */

/** @param {Member} member */
function describeMember({ membership, administrator, poster, unverified }) {
  if (unverified) return getText("details.unverified");
  if (membership !== "joined" && membership !== "left") return getText(`details.${membership}`);
  return administrator ? getText("details.administrator") : poster ? getText("details.poster") : nothing;
}

/**
 * @param {RoomDetails} room
 * @param {Member} member
 * @param {RoomRequester} sendRequest
 */
function renderMemberControls(room, member, sendRequest) {
  const user = formatAddress(member);
  if (member.membership === "removed")
    return html`<button @click=${() => sendRequest("POST", "invite", { user })}>${getText("details.invite")}</button>`;
  const renderRole = (/** @type {"administrator" | "poster"} */ role) =>
    html`<label class="choice">
      <input
        type="checkbox"
        name=${role}
        .checked=${live(member[role])}
        @change=${() => sendRequest("POST", "roles", { user, [role]: !member[role] })}
      />
      ${getText(`role.${role}`)}
    </label>`;
  const removeMember = () =>
    confirm(getText("details.confirm_remove", { user })) && sendRequest("POST", "remove", { user });
  return html`${renderRole("administrator")} ${room.restricted ? renderRole("poster") : nothing}
    <button class="danger" @click=${removeMember}>${getText("details.remove")}</button>`;
}

/**
 * @param {RoomDetails} room
 * @param {RoomRequester} sendRequest
 */
function renderDetails(room, sendRequest) {
  const members = room.members.filter((member) => member.membership !== "left");
  const unreachable = typeof store.status === "object" ? store.status.unreachable_servers : [];
  const isManaged = room.administrator && room.access !== "direct";
  const renderMember = (/** @type {Member} */ member) =>
    html`<li>
      ${renderUser(member)} ${describeMember(member)}
      ${
        isManaged && formatAddress(member) !== formatAddress(store.identity)
          ? html`<div class="member-controls">${renderMemberControls(room, member, sendRequest)}</div>`
          : nothing
      }
    </li>`;
  const restriction = html`<label class="choice">
    <input
      id="restricted"
      type="checkbox"
      .checked=${live(room.restricted)}
      @change=${() => sendRequest("PUT", "posting", { restricted: !room.restricted })}
    />
    ${getText("details.restricted")}
  </label>`;
  return html`${isManaged ? restriction : nothing}
    <h3>${getText(room.access === "open" ? "details.local_members" : "details.members")}</h3>
    <ul>
      ${members.map(renderMember)}
    </ul>
    ${renderNameSection(
      "details.unreachable",
      room.servers.filter((name) => unreachable.includes(name)),
    )}
    ${renderNameSection("details.camps", room.servers)}`;
}

/**
 * An open room does not list the members of other camps, so its administrators enter their names.
 * @param {Room} room
 */
function renderAdministratorButtons(room) {
  /** @type {(id: string, title: StringKey, action: string, fields?: object, label?: StringKey) => unknown} */
  const renderButton = (id, title, action, fields = {}, label = title) => {
    const sendRequest = async (/** @type {string} */ user) => {
      await callApi("POST", `${getRoomPath(room.room)}/${action}`, { user, ...fields });
      // The list says if the user's camp could not confirm the name.
      if (action === "remove") openDetailsDialog(room);
    };
    return html`<button id=${id} @click=${() => promptForUser(title, action === "invite", sendRequest)}>
      ${getText(label)}
    </button>`;
  };
  if (room.access === "invite_only")
    return renderButton("invite", "details.invite_title", "invite", {}, "details.invite");
  if (room.access === "direct") return nothing;
  return [
    renderButton("add-poster", "details.add_poster", "roles", { poster: true }),
    renderButton("remove-user", "details.remove_user", "remove"),
    renderFormsButton(room, "manage-forms"),
  ];
}

/** @param {Room} room */
export function openDetailsDialog(room) {
  const dialog = new Dialog("details-dialog");
  /** @type {RoomDetails | undefined} */
  let details;
  const loadDetails = async () => (details = await callApi("GET", getRoomPath(room.room)));
  /** @type {RoomRequester} */
  const sendRequest = (method, action, body) =>
    dialog.runAction(() => callApi(method, `${getRoomPath(room.room)}/${action}`, body).then(loadDetails));
  const leaveRoom = () =>
    (room.access === "open" || confirm(getText("details.confirm_leave"))) &&
    dialog.runAction(() => changeMembership(room, "leave").then(() => dialog.close()));
  const leaveButton = html`<button id="leave" class="danger" @click=${leaveRoom}>${getText("details.leave")}</button>`;
  dialog.open(
    () =>
      html`<div id="details">
          <h2 id="dialog-title" dir="auto">${room.name}</h2>
          ${details ? renderDetails(details, sendRequest) : nothing}
        </div>
        ${dialog.renderFooter([leaveButton, (details ?? room).administrator ? renderAdministratorButtons(room) : nothing])}`,
  );
  dialog.runAction(loadDetails);
}
