// Creating rooms, inviting users, room details and delivery status.

import { callApi, getRoomPath } from "./api.js";
import { createElement, formatCount, getElement, getTypedElement, handleSubmit, reportErrors, sleep } from "./dom.js";
import { changeMembership, loadRooms } from "./rooms.js";
import { createUserLabel, formatAddress, getRoomLink, getSelectedRoom, state } from "./state.js";

const DELIVERY_POLL_INTERVAL_MS = 2000;

const [createDialog, userDialog, detailsDialog, deliveryDialog] = ["create", "user", "details", "delivery"].map(
  (name) => {
    const dialog = getTypedElement(`${name}-dialog`, HTMLDialogElement);
    dialog.querySelector(".close")?.addEventListener("click", () => dialog.close());
    return dialog;
  },
);
let deliveryRequestCount = 0;

/**
 * @param {HTMLDialogElement} dialog
 * @param {() => Promise<unknown>} loadContent
 */
function openDialog(dialog, loadContent = async () => {}) {
  dialog.querySelector("form")?.reset();
  dialog.showModal();
  reportErrors(dialog, loadContent);
}

/** @param {object} settings */
async function createRoom(settings) {
  const room = await callApi("POST", "rooms", settings);
  await loadRooms();
  location.hash = getRoomLink(room);
}

/**
 * @param {string} title
 * @param {(address: string) => Promise<unknown>} action
 */
function promptForUser(title, action) {
  getElement("user-dialog-title").textContent = title;
  handleSubmit(userDialog, async ({ user, server }) => {
    await action(formatAddress({ user: user.trim(), server }));
    userDialog.close();
  });
  openDialog(userDialog, async () => {
    /** @type {{servers: string[]}} */
    const { servers } = await callApi("GET", "servers");
    const options = servers.sort().map((name) => new Option(name, name, false, name === state.identity.server));
    getElement("server-options").replaceChildren(...options);
  });
}

/**
 * @param {string} title
 * @param {string[]} names
 */
function createNameSection(title, names) {
  return names.length > 0 ? [createElement("h3", {}, title), createElement("p", {}, names.join(", "))] : [];
}

async function loadRoomDetails() {
  getElement("details").replaceChildren();
  getElement("invite").hidden = getSelectedRoom()?.access !== "invite_only";
  /** @type {Room & {servers: string[], members: (UserAddress & {membership: string})[]}} */
  const room = await callApi("GET", getRoomPath(getSelectedRoom()?.room ?? ""));
  const members = room.members.filter((member) => member.membership !== "left");
  const rows = members.map((member) =>
    createElement("li", {}, createUserLabel(member), member.membership === "invited" && " (invited)"),
  );
  getElement("details").replaceChildren(
    createElement("h2", { dir: "auto" }, room.name),
    createElement("h3", {}, room.access === "open" ? "Members in this camp" : "Members"),
    createElement("ul", {}, ...rows),
    ...createNameSection("Camps", room.servers),
  );
}

/** @param {Message} message */
async function followDelivery(message) {
  const path = `${getRoomPath(message.room)}/messages/${message.message_id}/delivery`;
  const requestNumber = ++deliveryRequestCount;
  getElement("delivery").replaceChildren();
  for (let method = "POST"; deliveryDialog.open; method = "GET") {
    const { confirmed, missing, unanswered, in_progress: isInProgress } = await callApi(method, path);
    if (requestNumber !== deliveryRequestCount) return;
    const total = formatCount(confirmed.length + missing.length + unanswered.length, "camp");
    getElement("delivery").replaceChildren(
      createElement("h2", {}, `Confirmed at ${confirmed.length} of ${total}`),
      createElement("p", { className: "muted" }, isInProgress ? "Asking the other camps. This can take minutes." : ""),
      ...createNameSection("Not there yet", missing),
      ...createNameSection("No answer", unanswered),
      ...createNameSection("Confirmed", confirmed),
    );
    if (!isInProgress) return;
    await sleep(DELIVERY_POLL_INTERVAL_MS);
  }
}

handleSubmit(createDialog, async ({ name, access, urgent }) => {
  await createRoom({ name: name.trim(), access, urgent: Boolean(urgent) });
  createDialog.close();
});
getElement("new-room").onclick = () => openDialog(createDialog);
getElement("new-direct").onclick = () =>
  promptForUser("Direct message", (user) => createRoom({ access: "direct", invite: [user] }));
getElement("show-details").onclick = () => openDialog(detailsDialog, loadRoomDetails);
getElement("invite").onclick = () => {
  const path = `${getRoomPath(getSelectedRoom()?.room ?? "")}/invite`;
  detailsDialog.close();
  promptForUser("Invite to this room", (user) => callApi("POST", path, { user }));
};
getElement("leave").onclick = () => {
  if (getSelectedRoom()?.access !== "open" && !confirm("Leave this room? You will need an invitation to return."))
    return;
  reportErrors(detailsDialog, () => changeMembership("leave").then(() => detailsDialog.close()));
};
addEventListener("show-delivery", (event) => {
  if (event instanceof CustomEvent) openDialog(deliveryDialog, () => followDelivery(event.detail));
});
