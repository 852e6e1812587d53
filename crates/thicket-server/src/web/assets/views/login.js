// The sign-in form.

import { callApi } from "../api.js";
import { html, nothing } from "../libraries.js";
import { isActionRunning } from "../model/store.js";
import { startSession } from "../session.js";
import { getText, language } from "../strings.js";
import { handleSubmit, renderError, renderLanguageMenu } from "./common.js";

/** @param {Record<string, string>} fields */
async function logIn({ user, password }) {
  startSession((await callApi("POST", "login", { user: user.trim(), password })).token);
  // The form stays disabled until the page has reloaded.
  await new Promise(() => {});
}

export function renderLogin() {
  return html`<form id="login" @submit=${handleSubmit("login", logIn)}>
    <img src="icon.svg" alt="" width="56" height="56" />
    <h1>Thicket</h1>
    <p class="muted">${getText("login.hint")}</p>
    <label>
      ${getText("user_name")}
      <input name="user" dir="auto" autocomplete="username" autocapitalize="none" spellcheck="false" required />
    </label>
    <label>
      ${getText("login.password")} <input name="password" type="password" autocomplete="current-password" required />
    </label>
    ${renderError("login")}
    <button class="primary" ?disabled=${isActionRunning("login")}>${getText("login.submit")}</button>
    ${renderLanguageMenu()} ${language === "en" ? nothing : html`<small>${getText("translation_notice")}</small>`}
  </form>`;
}
