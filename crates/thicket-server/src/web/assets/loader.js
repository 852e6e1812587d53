// Loads the page's modules, and reloads the page if one of its files fails to load.
//
// A browser does not request a failed module again. Until the modules run, `index.html` shows a link that reloads the page.

const RELOAD_COUNT_KEY = "thicket.reload-count";
/** A failure that a reload does not cure, such as a browser without a required feature, must not cause an endless loop. */
const MAX_RELOAD_COUNT = 5;
const RETRY_INTERVAL_MS = 1000;

async function startPage() {
  if (!getComputedStyle(document.documentElement).getPropertyValue("--page")) throw new Error("style.css is missing");
  await import("./main.js");
  document.getElementById("loading")?.remove();
  sessionStorage.removeItem(RELOAD_COUNT_KEY);
}

/** A reload without a server would replace the page by the browser's error page, which does not retry. */
async function reloadOnceReachable() {
  const response = await fetch("health").catch(() => null);
  if (response?.ok) location.reload();
  else setTimeout(reloadOnceReachable, RETRY_INTERVAL_MS);
}

startPage().catch((error) => {
  console.warn(error);
  const reloadCount = Number(sessionStorage.getItem(RELOAD_COUNT_KEY)) + 1;
  sessionStorage.setItem(RELOAD_COUNT_KEY, `${reloadCount}`);
  if (reloadCount <= MAX_RELOAD_COUNT) setTimeout(reloadOnceReachable, reloadCount * RETRY_INTERVAL_MS);
});
