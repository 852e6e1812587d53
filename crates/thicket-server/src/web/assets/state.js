// What the views share.

import { createElement } from "./dom.js";

export const state = {
  /** @type {UserAddress} */
  identity: { user: "", server: "" },
  /** @type {Room[]} */
  rooms: [],
  /** @type {Map<string, UserAddress[]>} By room ID. */
  typingUsers: new Map(),
  /** @type {Map<string, string>} By formatted address. */
  presence: new Map(),
};

export function getSelectedRoom() {
  const roomId = new URLSearchParams(location.hash.slice(1)).get("room");
  return state.rooms.find((room) => room.room === roomId);
}

/** @param {Room} room */
export function getRoomLink(room) {
  return `#${new URLSearchParams({ room: room.room })}`;
}

/** @param {UserAddress} address */
export function formatAddress({ user, server }) {
  return `${user}@${server}`;
}

/** @param {UserAddress} address */
export function isOwnAddress(address) {
  return formatAddress(address) === formatAddress(state.identity);
}

/** @param {HTMLElement} indicator */
function updatePresenceIndicator(indicator) {
  indicator.title = state.presence.get(indicator.dataset.address ?? "") ?? "offline";
  indicator.className = `presence ${indicator.title}`;
  return indicator;
}

/** @param {string} address */
export function createPresenceIndicator(address) {
  const indicator = createElement("span", {});
  indicator.dataset.address = address;
  return updatePresenceIndicator(indicator);
}

/** @param {(UserAddress & {status: string})[]} users */
export function updatePresence(users) {
  users.forEach((user) => state.presence.set(formatAddress(user), user.status));
  /** @type {NodeListOf<HTMLElement>} */
  const indicators = document.querySelectorAll(".presence");
  indicators.forEach(updatePresenceIndicator);
}

/** @param {UserAddress} address */
export function createUserLabel(address) {
  const name = createElement("strong", {}, createElement("bdi", {}, address.user));
  const server = createElement("bdi", { className: "muted" }, address.server);
  return createElement("span", {}, createPresenceIndicator(formatAddress(address)), name, " ", server);
}
