// The operator's page for bundles.

const POLL_INTERVAL_MS = 500;

const progress = /** @type {HTMLProgressElement} */ (document.querySelector("progress"));
const output = /** @type {HTMLOutputElement} */ (document.querySelector("output"));

/** @returns {never} */
function throwNoAnswer() {
  throw new Error(output.dataset.noAnswer);
}

/**
 * Throws the server's explanation unless the request succeeds.
 * @param {string} url
 * @param {RequestInit} [options]
 */
async function fetchResponse(url, options) {
  const response = await fetch(url, options).catch(throwNoAnswer);
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** @param {AbortSignal} signal */
async function showProgress(signal) {
  const state = await (await fetchResponse("bundle/progress", { signal })).json();
  if (!state) return;
  output.value = state.phase;
  progress.value = state.done_count / Math.max(state.total_count, 1);
}

/**
 * @param {string} formId
 * @param {(fields: FormData) => Promise<string>} transferBundle returns the report
 */
function handleSubmissions(formId, transferBundle) {
  const form = /** @type {HTMLFormElement} */ (document.getElementById(formId));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const buttons = document.querySelectorAll("button");
    const controller = new AbortController();
    // The transfer itself reports a failed connection.
    const timer = setInterval(() => showProgress(controller.signal).catch(() => {}), POLL_INTERVAL_MS);
    buttons.forEach((button) => (button.disabled = true));
    progress.removeAttribute("value");
    progress.hidden = false;
    output.value = "";
    const report = await transferBundle(new FormData(form)).catch(
      (error) => `${output.dataset.failed} ${error.message}`,
    );
    clearInterval(timer);
    controller.abort();
    buttons.forEach((button) => (button.disabled = false));
    progress.hidden = true;
    output.value = report;
    output.scrollIntoView({ block: "nearest" });
  });
}

handleSubmissions("export", async (fields) => {
  const recipient = String(fields.get("for"));
  const query = new URLSearchParams({ for: recipient, all: String(fields.has("all")) });
  const response = await fetchResponse(`bundle?${query}`);
  const link = document.querySelector("a[download]") ?? document.body.appendChild(document.createElement("a"));
  URL.revokeObjectURL(link.getAttribute("href") ?? "");
  const fileName = `for-${recipient}-${new Date().toISOString().slice(0, 19).replaceAll(":", "")}.bundle`;
  link.setAttribute("href", URL.createObjectURL(await response.blob().catch(throwNoAnswer)));
  link.setAttribute("download", fileName);
  link.dispatchEvent(new MouseEvent("click"));
  return `${fileName}\n${decodeURIComponent(response.headers.get("thicket-summary") ?? "")}`;
});

handleSubmissions("import", async (fields) => {
  return (await fetchResponse("bundle", { method: "PUT", body: fields.get("bundle") })).text().catch(throwNoAnswer);
});
