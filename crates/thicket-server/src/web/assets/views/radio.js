// Pausing the camp's radio for voice traffic.

import { callApi } from "../api.js";
import { html, nothing } from "../libraries.js";
import { refreshStatus } from "../model/rooms.js";
import { store } from "../model/store.js";
import { getText } from "../strings.js";
import { Dialog } from "./dialog.js";

const PAUSE_MINUTES = [5, 15, 60];

function getRadioStatus() {
  return typeof store.status === "object" ? store.status.radio : undefined;
}

/** Returns why the radio is silent, or `false`. */
export function describeRadioSilence() {
  const radio = getRadioStatus();
  if (radio?.pause_s) return getText("radio.paused", { minutes: Math.ceil(radio.pause_s / 60) });
  return !!radio?.quiet_names.length && getText("radio.quiet", { names: radio.quiet_names.join(", ") });
}

function openRadioDialog() {
  const dialog = new Dialog("radio-dialog");
  /** @param {number} minutes */
  const pauseRadio = (minutes) =>
    dialog.runAction(async () => {
      await callApi("PUT", "radio/pause", { seconds: 60 * minutes });
      dialog.close();
      await refreshStatus();
    });
  /** @param {number} minutes */
  const renderButton = (minutes) =>
    html`<button id="pause-${minutes}" @click=${() => pauseRadio(minutes)}>
      ${minutes ? getText("radio.minutes", { minutes }) : getText("radio.resume")}
    </button>`;
  dialog.open(
    () =>
      html`<h2 id="dialog-title">${getText("radio.title")}</h2>
        <p>${getText("radio.hint")}</p>
        ${dialog.renderFooter([...PAUSE_MINUTES, ...(getRadioStatus()?.pause_s ? [0] : [])].map(renderButton))}`,
  );
}

export function renderRadioButton() {
  if (!getRadioStatus()?.has_radio) return nothing;
  return html`<button id="show-radio" @click=${openRadioDialog}>${getText("radio.title")}</button>`;
}
