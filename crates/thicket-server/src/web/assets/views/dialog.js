// The page's one modal dialog.

import { html, keyed, nothing } from "../libraries.js";
import { isActionRunning, requestRender, runAction, store } from "../model/store.js";
import { getText } from "../strings.js";
import { handleSubmit, renderError } from "./common.js";

let openedCount = 0;
/** @type {Dialog | undefined} */
let current;
/** @type {string | undefined} The failure that the dialog had at the last render. */
let shownError;

export class Dialog {
  actionName = `dialog ${++openedCount}`;
  /** @type {() => unknown} */
  renderContent = () => nothing;

  /**
   * @param {string} id The element's ID.
   * @param {() => void} [handleClose] Is called when the dialog is closed or replaced.
   */
  constructor(id, handleClose) {
    this.id = id;
    this.handleClose = handleClose;
  }

  get isOpen() {
    return current === this;
  }

  /**
   * Replaces any open dialog. `renderContent` is called at each render of the page.
   * @param {() => unknown} renderContent
   */
  open(renderContent) {
    current?.close();
    [this.renderContent, current] = [renderContent, this];
    requestRender();
  }

  close() {
    if (!this.isOpen) return;
    current = undefined;
    this.handleClose?.();
    requestRender();
  }

  /**
   * The dialog shows the action's failure.
   * @param {() => Promise<unknown>} action
   */
  runAction(action) {
    return runAction(this.actionName, action);
  }

  /**
   * Renders the last failure, and `buttons` followed by a button that closes the dialog.
   * @param {unknown} [buttons]
   */
  renderFooter(buttons = nothing) {
    return html`${renderError(this.actionName)}
      <footer>${buttons}<button autofocus @click=${() => this.close()}>${getText("close")}</button></footer>`;
  }

  /**
   * Renders a form that closes the dialog once `action` has succeeded.
   * @param {{title: string, submitLabel: string, fields: unknown}} form
   * @param {(fields: Record<string, string>) => Promise<unknown>} action
   */
  renderForm({ title, submitLabel, fields }, action) {
    return html`<form @submit=${handleSubmit(this.actionName, (values) => action(values).then(() => this.close()))}>
      <h2 id="dialog-title">${title}</h2>
      ${fields} ${renderError(this.actionName)}
      <footer>
        <button type="button" @click=${() => this.close()}>${getText("cancel")}</button>
        <button class="primary" ?disabled=${isActionRunning(this.actionName)}>${submitLabel}</button>
      </footer>
    </form>`;
  }
}

export function renderDialog() {
  const dialog = current;
  if (!dialog) return nothing;
  const element = html`<dialog id=${dialog.id} aria-labelledby="dialog-title" @close=${() => dialog.close()}>
    ${dialog.renderContent()}
  </dialog>`;
  return keyed(dialog, element);
}

/** Call this after each render. */
export function showDialog() {
  const element = document.querySelector("dialog");
  if (element && !element.open) element.showModal();
  // On a phone, a new failure would otherwise appear below the visible part of the dialog.
  const error = current && store.actions.get(current.actionName)?.error;
  const notices = error && error !== shownError ? document.querySelectorAll("dialog .error") : [];
  [...notices].find((notice) => notice.textContent === error)?.scrollIntoView({ block: "nearest" });
  shownError = error;
}

/**
 * @param {StringKey} title
 * @param {string[]} names
 */
export function renderNameSection(title, names) {
  if (names.length === 0) return nothing;
  return html`<h3>${getText(title)}</h3>
    <p dir="auto">${names.join(", ")}</p>`;
}
