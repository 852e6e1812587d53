// The view of all camps, for headquarters.

import { callApi } from "../api.js";
import { html, nothing, repeat } from "../libraries.js";
import { store } from "../model/store.js";
import { sleep } from "../scheduling.js";
import { isSessionCurrent } from "../session.js";
import { formatTime, getText } from "../strings.js";
import { Dialog } from "./dialog.js";

const REFRESH_INTERVAL_MS = 5000;

/** @param {Camp} camp */
function describeState(camp) {
  if (camp.state !== "behind") return getText(`camps.${camp.state}`);
  const parts = [
    camp.behind_s && getText("camps.behind", { minutes: camp.behind_s / 60 }),
    camp.catching_up && getText("camps.catching_up"),
    camp.missing_count && getText("camps.missing", { number: camp.missing_count }),
  ];
  return parts.filter(Boolean).join(" · ");
}

/** @param {Camp} camp */
function renderCamp(camp) {
  const answerTime = camp.state === "unreachable" ? null : camp.answered_at_ms;
  return html`<tr class=${camp.state}>
    <th scope="row"><bdi>${camp.server}</bdi></th>
    <td>
      ${describeState(camp)}
      ${answerTime ? html`<small>${getText("delivery.time", { time: formatTime(answerTime) })}</small>` : nothing}
    </td>
    <td>${camp.last_heard_at_ms ? formatTime(camp.last_heard_at_ms) : getText("camps.never")}</td>
  </tr>`;
}

function renderFreshness() {
  const timeMs = typeof store.status === "object" && store.status.all_up_to_date_at_ms;
  if (!timeMs) return nothing;
  return html`<p id="camp-freshness">${getText("camps.all_up_to_date_at", { time: formatTime(timeMs) })}</p>`;
}

/** @param {Camp[]} camps */
function renderTable(camps) {
  const number = camps.filter((camp) => camp.state === "up_to_date").length;
  return html`<p id="camp-summary" role="status">${getText("camps.summary", { number, total: camps.length })}</p>
    ${renderFreshness()}
    <table>
      <thead>
        <tr>
          <th>${getText("user.camp")}</th>
          <th>${getText("camps.state")}</th>
          <th>${getText("camps.last_heard")}</th>
        </tr>
      </thead>
      <tbody>
        ${repeat(camps, (camp) => camp.server, renderCamp)}
      </tbody>
    </table>`;
}

export async function openCampsDialog() {
  const dialog = new Dialog("camps-dialog");
  /** @type {Camp[] | undefined} */
  let camps;
  // The button comes before the table, which is long, because opening the dialog scrolls to it.
  dialog.open(
    () =>
      html`<h2 id="dialog-title">${getText("camps.title")}</h2>
        <p class="muted">${getText("camps.hint")}</p>
        ${dialog.renderFooter()} ${camps ? renderTable(camps) : nothing}`,
  );
  while (dialog.isOpen && isSessionCurrent()) {
    // A request can start a survey, which costs airtime.
    if (!document.hidden) await dialog.runAction(async () => ({ camps } = await callApi("GET", "camps")));
    await sleep(REFRESH_INTERVAL_MS);
  }
}
