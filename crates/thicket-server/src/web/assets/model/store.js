// The state that the views render. Code that changes it calls `requestRender`.

import { waitForPressEnd } from "../pointer.js";

export const store = {
  /** @type {UserAddress} */
  identity: { user: "", server: "" },
  /** @type {ServerStatus | "unreachable" | undefined} */
  status: undefined,
  /** @type {Map<string, Room>} By room ID, in the order of their names. */
  rooms: new Map(),
  /** @type {Room | undefined} The selected room, if it has left `rooms` since it was selected. */
  lostRoom: undefined,
  /** @type {Timeline | undefined} That of the selected room, if it is joined. */
  timeline: undefined,
  /** @type {MessageCache | undefined} The results of the open search dialog. */
  searchResults: undefined,
  /** @type {Form[]} Those of the joined rooms. */
  forms: [],
  /** @type {Map<string, Message>} By message ID. */
  heldMessages: new Map(),
  /** @type {Map<string, UserAddress[]>} By room ID. */
  typingUsers: new Map(),
  /** @type {Map<string, "online" | "unavailable" | "offline">} By formatted address. */
  presence: new Map(),
  /** @type {Map<string, {isRunning: boolean, error?: string}>} The state of the user's actions, by their names. */
  actions: new Map(),
};

let renderPage = () => {};
let isRenderRequested = false;

/** @param {() => void} renderer */
export function setRenderer(renderer) {
  renderPage = renderer;
  requestRender();
}

/** Renders the page once the running code has finished its changes, and no press is in progress. */
export function requestRender() {
  if (isRenderRequested) return;
  isRenderRequested = true;
  waitForPressEnd().then(() => {
    isRenderRequested = false;
    renderPage();
  });
}

/**
 * Runs `action` unless the action `name` is running, and records its progress and its failure in `store.actions`.
 * @param {string} name
 * @param {() => Promise<unknown>} action
 */
export async function runAction(name, action) {
  if (isActionRunning(name)) return;
  store.actions.set(name, { isRunning: true });
  requestRender();
  try {
    await action();
    store.actions.delete(name);
  } catch (error) {
    store.actions.set(name, { isRunning: false, error: error instanceof Error ? error.message : String(error) });
  }
  requestRender();
}

/** @param {string} name */
export function isActionRunning(name) {
  return store.actions.get(name)?.isRunning ?? false;
}

export function getSelectedRoomId() {
  return new URLSearchParams(location.hash.slice(1)).get("room") ?? "";
}

export function getSelectedRoom() {
  return store.rooms.get(getSelectedRoomId());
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
export function isOwnAddress({ user, server }) {
  return user === store.identity.user && server === store.identity.server;
}

/** @param {Message} message */
export function getSender(message) {
  return { user: message.user, server: message.origin, display_name: message.display_name };
}
