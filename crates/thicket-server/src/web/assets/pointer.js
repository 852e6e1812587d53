// Delays changes of the layout during a press, since a row that moves would lose the tap or get it on another button.

/** A touch screen dispatches `click` shortly after `pointerup`, to the element that is then under the finger. */
const CLICK_TIMEOUT_MS = 350;
/** Bounds the delay if something rests on the screen. */
const PRESS_TIMEOUT_MS = 10_000;

let pressEnd = Promise.resolve();
/** @type {(() => void) | undefined} Set during a press. */
let resolvePressEnd;
let timer = 0;

/** Resolves at once unless a press is in progress. */
export function waitForPressEnd() {
  return pressEnd;
}

function endPress() {
  resolvePressEnd?.();
  resolvePressEnd = undefined;
}

/** @param {number} timeoutMs */
function scheduleEnd(timeoutMs) {
  clearTimeout(timer);
  timer = setTimeout(endPress, timeoutMs);
}

addEventListener("pointerdown", ({ target }) => {
  // The popup of a `select` consumes the rest of the press.
  if (target instanceof HTMLSelectElement) return;
  if (!resolvePressEnd) pressEnd = new Promise((resolve) => (resolvePressEnd = resolve));
  scheduleEnd(PRESS_TIMEOUT_MS);
});
addEventListener("pointerup", () => scheduleEnd(CLICK_TIMEOUT_MS));
// These bubble to the window last, so the target's listeners are still those of the layout that the user saw.
for (const type of ["click", "contextmenu", "pointercancel", "visibilitychange"]) addEventListener(type, endPress);
