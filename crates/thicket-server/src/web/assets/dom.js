// DOM and formatting utilities. Text always enters the page as text nodes.

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element ${id} is not a ${type.name}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Partial<HTMLElementTagNameMap[K]>} properties
 * @param {(Node | string | false)[]} children `false` is skipped.
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== false));
  return element;
}

/**
 * Runs `action`, and shows its failure in the `.error` element of `container`.
 * @param {Element} container
 * @param {() => Promise<unknown>} action
 */
export async function reportErrors(container, action) {
  showError(container, "");
  try {
    await action();
  } catch (error) {
    showError(container, error instanceof Error ? error.message : String(error));
  }
}

/**
 * @param {Element} container
 * @param {string} text
 */
export function showError(container, text) {
  container.querySelector(".error")?.replaceChildren(...(text ? [text[0].toUpperCase() + text.slice(1)] : []));
}

/**
 * Makes `action` the handler of the form that `container` is or contains. Submissions while it runs are ignored.
 * @param {HTMLElement} container
 * @param {(fields: Record<string, string>) => Promise<unknown>} action
 */
export function handleSubmit(container, action) {
  let isRunning = false;
  container.onsubmit = async (event) => {
    event.preventDefault();
    if (isRunning || !(event.target instanceof HTMLFormElement)) return;
    const fields = [...new FormData(event.target)].map(([name, value]) => [name, String(value)]);
    isRunning = true;
    await reportErrors(container, () => action(Object.fromEntries(fields)));
    isRunning = false;
  };
}

/**
 * Returns a function that requests a run of `refresh`. Runs never overlap, and are at least `intervalMs` apart.
 * A failure is only logged, because every view is refreshed when the event stream reconnects.
 * @param {number} intervalMs
 * @param {() => Promise<unknown>} refresh
 */
export function coalesceCalls(intervalMs, refresh) {
  let isRunning = false;
  let isRequested = false;
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    while (isRequested) {
      isRequested = false;
      await refresh().catch(console.warn);
      await sleep(intervalMs);
    }
    isRunning = false;
  };
}

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** @param {number} unixTimeMs */
export function formatTime(unixTimeMs) {
  const date = new Date(unixTimeMs);
  const time = date.toLocaleTimeString([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? time : `${date.toLocaleDateString([], { month: "short", day: "numeric" })} ${time}`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}
