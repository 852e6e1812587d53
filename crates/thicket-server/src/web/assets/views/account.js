// The user's own display name, password and devices.

import { callApi } from "../api.js";
import { html, nothing } from "../libraries.js";
import { formatAddress, store } from "../model/store.js";
import { formatTime, getText } from "../strings.js";
import { Dialog } from "./dialog.js";

/**
 * @param {StringKey} title
 * @param {string} value
 * @param {(name: string) => Promise<unknown>} saveName
 */
function promptForName(title, value, saveName) {
  const dialog = new Dialog("name-dialog");
  const fields = html`<label>
    ${getText("create.name")} <input name="name" dir="auto" maxlength="128" autocomplete="off" value=${value} />
  </label>`;
  const form = { title: getText(title), submitLabel: getText("account.save"), fields };
  dialog.open(() => dialog.renderForm(form, ({ name }) => saveName(name).then(() => openAccountDialog())));
}

/** @param {Record<string, string>} fields */
async function changePassword({ current_password, new_password, repeated_password }) {
  if (new_password !== repeated_password) throw new Error(getText("password.mismatch"));
  await callApi("PUT", "me/password", { current_password, new_password });
  openAccountDialog("password.changed");
}

function openPasswordDialog() {
  const dialog = new Dialog("password-dialog");
  /** @type {(name: string, label: StringKey, autocomplete: string) => unknown} */
  const renderField = (name, label, autocomplete) =>
    html`<label>${getText(label)} <input name=${name} type="password" autocomplete=${autocomplete} required /></label>`;
  const fields = [
    renderField("current_password", "password.current", "current-password"),
    renderField("new_password", "password.new", "new-password"),
    renderField("repeated_password", "password.repeat", "new-password"),
    html`<p class="muted">${getText("password.hint")}</p>`,
  ];
  const form = { title: getText("password.title"), submitLabel: getText("account.save"), fields };
  dialog.open(() => dialog.renderForm(form, changePassword));
}

/** @param {Device} device */
function getDevicePath(device) {
  return `me/devices/${encodeURIComponent(device.device)}`;
}

/**
 * @param {Device} device
 * @param {(device: Device) => void} signOutDevice
 */
function renderDevice(device, signOutDevice) {
  const notes = [
    device.current && getText("device.current"),
    device.created_at_ms && getText("device.signed_in", { time: formatTime(device.created_at_ms) }),
    device.last_used_at_ms && getText("device.last_used", { time: formatTime(device.last_used_at_ms) }),
  ];
  const renameDevice = () =>
    promptForName("device.rename", device.name ?? "", (name) => callApi("PUT", getDevicePath(device), { name }));
  const signOutButton = html`<button class="danger" @click=${() => signOutDevice(device)}>
    ${getText("sign_out")}
  </button>`;
  return html`<li class="device">
    <strong><bdi>${device.name ?? device.device}</bdi></strong
    ><br />
    <small>${notes.filter(Boolean).join(" · ")}</small>
    <div class="member-controls">
      <button @click=${renameDevice}>${getText("device.rename")}</button>${device.current ? nothing : signOutButton}
    </div>
  </li>`;
}

/** @param {StringKey} [notice] */
export function openAccountDialog(notice) {
  const dialog = new Dialog("account-dialog");
  /** @type {Device[]} */
  let devices = [];
  const loadDevices = async () => (devices = (await callApi("GET", "me/devices")).devices);
  const signOutDevice = (/** @type {Device} */ device) =>
    dialog.runAction(() => callApi("DELETE", getDevicePath(device)).finally(loadDevices));
  const changeDisplayName = () =>
    promptForName("account.display_name", store.identity.display_name ?? "", async (name) => {
      store.identity = await callApi("PUT", "me", { display_name: name });
    });
  dialog.open(
    () =>
      html`<h2 id="dialog-title" dir="auto">${store.identity.display_name ?? store.identity.user}</h2>
        <p class="muted"><bdi>${formatAddress(store.identity)}</bdi></p>
        ${notice ? html`<p role="status">${getText(notice)}</p>` : nothing}
        <div class="member-controls">
          <button id="change-name" @click=${changeDisplayName}>${getText("account.display_name")}</button>
          <button id="change-password" @click=${openPasswordDialog}>${getText("password.title")}</button>
        </div>
        <h3>${getText("account.devices")}</h3>
        <ul>
          ${devices.map((device) => renderDevice(device, signOutDevice))}
        </ul>
        ${dialog.renderFooter()}`,
  );
  dialog.runAction(loadDevices);
}
