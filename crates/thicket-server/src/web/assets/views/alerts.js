// Setting up this device's alerts, which the ntfy app shows while the page is closed.

import { ApiError, callApi } from "../api.js";
import { html, nothing } from "../libraries.js";
import { isActionRunning, runAction } from "../model/store.js";
import { sleep } from "../scheduling.js";
import { getText, language } from "../strings.js";
import { renderError } from "./common.js";
import { Dialog } from "./dialog.js";

const PATH = "me/alerts";
const POLL_INTERVAL_MS = 2000;
/** The light margin that a QR code needs, in modules. */
const QUIET_ZONE_WIDTH = 4;

/** @param {string[]} rows */
function renderQrCode(rows) {
  const outlines = rows.flatMap((row, y) =>
    [...row.matchAll(/1+/g)].map(({ index: x, 0: { length } }) => `M${x} ${y}h${length}v1h-${length}z`),
  );
  const size = rows.length + 2 * QUIET_ZONE_WIDTH;
  const viewBox = [-QUIET_ZONE_WIDTH, -QUIET_ZONE_WIDTH, size, size].join(" ");
  return html`<svg id="alert-code" role="img" aria-label=${getText("alert.qr_code")} viewBox=${viewBox}>
    <path d=${outlines.join("")}></path>
  </svg>`;
}

/**
 * @param {AlertTopic} topic
 * @param {boolean} isTestSent
 */
function renderTopic(topic, isTestSent) {
  const testNotice = isTestSent ? getText(topic.connected ? "alert.test_sent" : "alert.test_waiting") : "";
  return html`<p id="alert-state" role="status" class=${topic.connected ? "acknowledged" : "gap"}>
      ${getText(topic.connected ? "alert.connected" : "alert.disconnected")} ${testNotice}
    </p>
    <a id="alert-link" class="primary" href=${topic.app_link}>${getText("alert.open_app")}</a>
    <details>
      <summary>${getText("alert.other_ways")}</summary>
      ${renderQrCode(topic.qr_code)}
      <p>${getText("alert.server")} <code dir="ltr">${topic.url.slice(0, -topic.topic.length - 1)}</code></p>
      <p>${getText("alert.topic")} <code dir="ltr">${topic.topic}</code></p>
      <p class="muted">${getText("alert.secret")}</p>
    </details>`;
}

/** @returns {Promise<AlertTopic | null>} */
function fetchTopic() {
  return callApi("GET", PATH).catch((error) => {
    if (error instanceof ApiError && error.reason === "alerts_off") return null;
    throw error;
  });
}

export async function openAlertsDialog() {
  const dialog = new Dialog("alerts-dialog");
  const pollActionName = `${dialog.actionName} poll`;
  /** @type {AlertTopic | null | undefined} `null` while alerts are off. */
  let topic;
  let isTestSent = false;
  let changeCount = 0;

  /** @type {(id: string, label: StringKey, method: string, path: string, body?: object) => unknown} */
  const renderButton = (id, label, method, path, body) => {
    const sendRequest = async () => {
      isTestSent = false;
      topic = await callApi(method, path, body).finally(() => changeCount++);
      isTestSent = path !== PATH;
    };
    const isDisabled = isActionRunning(dialog.actionName);
    return html`<button id=${id} ?disabled=${isDisabled} @click=${() => dialog.runAction(sendRequest)}>
      ${getText(label)}
    </button>`;
  };
  const settings = { language, base_url: new URL(".", location.href).href };
  const renderButtons = () =>
    topic
      ? [
          renderButton("disable-alerts", "alert.disable", "DELETE", PATH),
          renderButton("test-alert", "alert.test", "POST", `${PATH}/test`),
        ]
      : renderButton("enable-alerts", "alert.enable", "PUT", PATH, settings);
  dialog.open(
    () =>
      html`<div id="alerts">
          <h2 id="dialog-title">${getText("alert.title")}</h2>
          <p>${getText("alert.introduction")}</p>
          ${topic ? renderTopic(topic, isTestSent) : nothing}
          <p class="muted">${getText(topic === undefined ? "timeline.loading" : "alert.limits")}</p>
          ${renderError(pollActionName)}
        </div>
        ${dialog.renderFooter(topic === undefined ? nothing : renderButtons())}`,
  );
  for (; dialog.isOpen; await sleep(POLL_INTERVAL_MS)) {
    await runAction(pollActionName, async () => {
      const previousCount = changeCount;
      const current = await fetchTopic();
      // The response may be older than that of a button.
      if (changeCount !== previousCount) return;
      topic = current;
      if (topic && topic.language !== language && !isActionRunning(dialog.actionName))
        await dialog.runAction(async () => (topic = await callApi("PUT", PATH, settings)));
    });
  }
}
