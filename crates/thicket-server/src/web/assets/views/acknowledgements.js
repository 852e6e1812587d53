// "Who acknowledged?": which of a room's camps have acknowledged a message, and by whom.

import { callApi, getMessagePath } from "../api.js";
import { html, nothing } from "../libraries.js";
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
function listMissingCamps({ acknowledged, missing }, { origin, room }) {
  if (!missing) return null;
  const camps = [...missing, ...acknowledged.map(({ server }) => server)];
  const isSenderAlone = store.rooms.get(room)?.access === "direct" && camps.length > 0;
  return isSenderAlone || camps.includes(origin) ? missing : [origin, ...missing];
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
