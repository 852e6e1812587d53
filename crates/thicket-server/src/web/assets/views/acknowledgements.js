// "Who acknowledged?": which of a room's camps have acknowledged a message, and by whom.

import { callApi, getMessagePath } from "../api.js";
import { html, nothing } from "../libraries.js";
import { findLatestVersion, findTarget } from "../model/relations.js";
import { isActionRunning, runAction, store } from "../model/store.js";
import { sleep } from "../scheduling.js";
import { formatTime, getText } from "../strings.js";
import { renderError, renderUser } from "./common.js";
import { Dialog, renderNameSection } from "./dialog.js";

const POLL_INTERVAL_MS = 2000;

/**
 * The report lists only the other camps as missing, although the sender's colleagues acknowledge too.
 * @param {AcknowledgementReport} report
 * @param {Message} message
 */
function listMissingCamps({ acknowledged, missing, origin_has_recipients: hasRecipients }, { origin }) {
  const isOriginMissing = hasRecipients && acknowledged.every(({ server }) => server !== origin);
  return missing && isOriginMissing ? [origin, ...missing] : missing;
}

/** @param {Message} message */
function renderCorrectionNotice(message) {
  const current = findTarget(message.message_id);
  const latest = current?.corrections?.length ? findLatestVersion(current) : undefined;
  if (!latest) return nothing;
  return html`<div id="correction-notice" class="gap">
    <p>${getText("acknowledgement.outdated")}</p>
    <button class="link" @click=${() => openAcknowledgementsDialog(latest)}>
      ${getText("acknowledgement.ask_latest")}
    </button>
  </div>`;
}

/**
 * @param {AcknowledgementReport} report
 * @param {Message} message
 */
function renderReport(report, message) {
  const { acknowledged, updated_at_ms: updatedAtMs, in_progress: isInProgress } = report;
  const missing = listMissingCamps(report, message);
  const count = new Set(acknowledged.map(({ server }) => server)).size;
  const title = missing
    ? getText("acknowledgement.title", { acknowledged: count, count: count + missing.length })
    : getText("acknowledgement.ask");
  const notes = [
    updatedAtMs && getText("delivery.time", { time: formatTime(updatedAtMs) }),
    isInProgress && getText("acknowledgement.asking", { camp: message.origin }),
  ];
  const rows = [...acknowledged]
    .sort((first, second) => first.server.localeCompare(second.server))
    .map((entry) => html`<li>${renderUser(entry)} <small>${formatTime(entry.sent_at_ms)}</small></li>`);
  const cache = store.timeline?.cache;
  const isWithdrawn = cache?.withdrawals.has(message.message_id) || cache?.findMessage(message.message_id)?.withdrawn;
  return html`<h2 id="dialog-title">${title}</h2>
    <p class="quotation">
      <span class="line"><bdi>${isWithdrawn ? getText("relation.withdrawn") : message.body}</bdi></span>
    </p>
    ${renderCorrectionNotice(message)}
    <p class="muted">${notes.filter(Boolean).join(" ")}</p>
    <div id="unacknowledged">${renderNameSection("acknowledgement.missing", missing ?? [])}</div>
    ${rows.length > 0 ? html`<h3>${getText("acknowledgement.list")}</h3>` : nothing}
    <ul id="acknowledged">
      ${rows}
    </ul>`;
}

/**
 * Another camp's answer costs airtime, so it is requested once, and again only by the user.
 * @param {Message} message
 */
export async function openAcknowledgementsDialog(message) {
  const [dialog, path] = [new Dialog("acknowledgements-dialog"), `${getMessagePath(message)}/acknowledgements`];
  /** @type {AcknowledgementReport | undefined} */
  let report;
  const pollActionName = `${dialog.actionName} poll`;
  const sendQuery = () => dialog.runAction(async () => (report = await callApi("POST", `${path}/query`)));
  dialog.open(() => {
    const isWaiting = report?.in_progress || isActionRunning(dialog.actionName);
    const button = html`<button ?disabled=${isWaiting} @click=${sendQuery}>
      ${getText("acknowledgement.ask_again")}
    </button>`;
    return html`<div role="status">${report ? renderReport(report, message) : getText("timeline.loading")}</div>
      ${renderError(pollActionName)} ${dialog.renderFooter(message.origin === store.identity.server ? nothing : button)}`;
  });
  await sendQuery();
  // A failed query stays on display until the user asks again.
  for (; dialog.isOpen; await sleep(POLL_INTERVAL_MS)) {
    await runAction(pollActionName, async () => (report = await callApi("GET", path)));
  }
}
