// "Who has it?": which of a room's camps have the user's urgent message.

import { callApi, getRoomPath } from "../api.js";
import { html } from "../libraries.js";
import { sleep } from "../scheduling.js";
import { formatTime, getText } from "../strings.js";
import { Dialog, renderNameSection } from "./dialog.js";

const POLL_INTERVAL_MS = 2000;

/** @param {Delivery} delivery */
function countPending({ missing, unanswered }) {
  return missing.length + unanswered.length;
}

/** @param {Delivery} delivery */
function renderDelivery(delivery) {
  const { confirmed, missing, unanswered, updated_at_ms: updatedAtMs } = delivery;
  const notes = [
    updatedAtMs && getText("delivery.time", { time: formatTime(updatedAtMs) }),
    countPending(delivery) > 0 && getText("delivery.updating"),
  ];
  const counts = { confirmed: confirmed.length, count: confirmed.length + countPending(delivery) };
  return html`<h2 id="dialog-title">${getText("delivery.title", counts)}</h2>
    <p class="muted">${notes.filter(Boolean).join(" ")}</p>
    ${renderNameSection("delivery.missing", missing)} ${renderNameSection("delivery.unanswered", unanswered)}
    ${renderNameSection("delivery.confirmed", confirmed)}`;
}

/** @param {Message} message */
export async function openDeliveryDialog(message) {
  const dialog = new Dialog("delivery-dialog");
  const path = `${getRoomPath(message.room)}/messages/${message.message_id}/delivery`;
  /** @type {Delivery | undefined} */
  let delivery;
  dialog.open(
    () =>
      html`<div id="delivery" role="status">${delivery ? renderDelivery(delivery) : getText("timeline.loading")}</div>
        ${dialog.renderFooter()}`,
  );
  // The server asks the remaining camps again for as long as somebody reads the answer.
  while (dialog.isOpen && (!delivery || countPending(delivery) > 0)) {
    await dialog.runAction(async () => (delivery = await callApi(delivery ? "GET" : "POST", path)));
    await sleep(POLL_INTERVAL_MS);
  }
}
