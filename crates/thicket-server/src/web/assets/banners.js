// The banners for the server's state and for held messages.

import { callApi } from "./api.js";
import { coalesceCalls, createElement, formatCount, getElement } from "./dom.js";
import { state } from "./state.js";
import { createMessageRow } from "./timeline.js";

async function listWarnings() {
  const status = await callApi("GET", "status");
  if (status.storage_error)
    return ["The server cannot save messages. Tell your administrator.", "Messages from other camps may be missing."];
  const missing = status.missing_count > 0 ? `up to ${formatCount(status.missing_count, "message")}` : "messages";
  const remaining = status.catch_up_remaining_s
    ? ` About ${Math.ceil(status.catch_up_remaining_s / 60)} min left.`
    : "";
  return [
    !status.connected && "No link to other camps. Your messages are saved here and leave when a link returns.",
    status.catching_up && `Catching up: ${missing} may still be missing.${remaining}`,
    status.shedding && "The links are overloaded. Typing and presence are paused, and messages may be refused.",
  ].filter(Boolean);
}

export const refreshStatus = coalesceCalls(500, async () => {
  const warnings = await listWarnings().catch(() => ["No connection to the camp's server. Reconnecting…"]);
  const banner = getElement("status");
  if (banner.textContent !== warnings.join(""))
    banner.replaceChildren(...warnings.map((text) => createElement("p", {}, text)));
});

export const refreshHeldMessages = coalesceCalls(1000, async () => {
  /** @type {{held: Message[]}} */
  const { held } = await callApi("GET", "held");
  const urgentCount = held.filter((message) => message.priority === "urgent").length;
  const count = formatCount(held.length, "message") + (urgentCount > 0 ? ` (${urgentCount} URGENT)` : "");
  getElement("held").hidden = held.length === 0;
  getElement("held").classList.toggle("urgent", urgentCount > 0);
  getElement("held-summary").textContent = `${count} waiting for earlier ones. Preview out of order`;
  const sections = state.rooms.flatMap((room) => {
    const rows = held.filter((message) => message.room === room.room).map(createMessageRow);
    return rows.length > 0 ? [createElement("h3", {}, room.name), createElement("ol", {}, ...rows)] : [];
  });
  getElement("held-list").replaceChildren(...sections);
});
