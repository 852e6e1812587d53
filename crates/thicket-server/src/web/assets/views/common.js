// Parts that several views share. A template inserts every value as text, never as markup.

import { html, nothing } from "../libraries.js";
import { formatAddress, runAction, store } from "../model/store.js";
import { getText, language, LANGUAGE_NAMES, setLanguage } from "../strings.js";

/** @param {HTMLFormElement} form */
export function readFields(form) {
  return Object.fromEntries([...new FormData(form)].map(([field, value]) => [field, String(value)]));
}

/**
 * Returns a `submit` listener that runs `action` with the form's fields, as the action `name`.
 * @param {string} name
 * @param {(fields: Record<string, string>) => Promise<unknown>} action
 */
export function handleSubmit(name, action) {
  return (/** @type {SubmitEvent & {target: HTMLFormElement}} */ event) => {
    event.preventDefault();
    const fields = readFields(event.target);
    runAction(name, () => action(fields));
  };
}

/** @param {string} actionName */
export function renderError(actionName) {
  const error = store.actions.get(actionName)?.error;
  return error ? html`<p class="error" role="alert">${error}</p>` : nothing;
}

/** @param {string} address */
export function renderPresence(address) {
  const status = store.presence.get(address) ?? "offline";
  return html`<span class="presence ${status}" title=${getText(`presence.${status}`)}></span>`;
}

/**
 * Anybody can choose any display name, so the address always follows it.
 * @param {UserAddress} address
 */
export function renderUser(address) {
  return html`<span
    >${renderPresence(formatAddress(address))}<strong><bdi>${address.display_name ?? address.user}</bdi></strong>
    <bdi class="muted">${address.display_name ? formatAddress(address) : address.server}</bdi></span
  >`;
}

/**
 * The server counts unread messages up to 100.
 * @param {number} count
 */
export function formatUnreadCount(count) {
  return count > 99 ? "99+" : `${count}`;
}

export function renderLanguageMenu() {
  const options = Object.entries(LANGUAGE_NAMES).map(
    ([code, name]) => html`<option value=${code} lang=${code} ?selected=${code === language}>${name}</option>`,
  );
  const handleChange = (/** @type {{target: HTMLSelectElement}} */ event) => setLanguage(event.target.value);
  return html`<select class="language" aria-label=${getText("language")} @change=${handleChange}>
    ${options}
  </select>`;
}
