// The client of the HTTP API.

const TOKEN_KEY = "thicket.token";
/** Longer than the interval of the event stream's keep-alive comments. */
const TIMEOUT_MS = 40_000;

export class ApiError extends Error {
  /** @param {{error: string, message: string, retry_after_s?: number}} body */
  constructor(body) {
    super(body.message);
    this.code = body.error;
    this.retryAfterS = body.retry_after_s;
  }
}

export function hasToken() {
  return localStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * @param {string} user
 * @param {string} password
 */
export async function logIn(user, password) {
  localStorage.setItem(TOKEN_KEY, (await callApi("POST", "login", { user, password })).token);
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function sendRequest(path, options) {
  const headers = { ...options.headers, Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`v1/${path}`, { ...options, headers }).catch((cause) => {
    throw new Error("The camp's server did not answer. Try again.", { cause });
  });
  if (response.status === 401) {
    localStorage.removeItem(TOKEN_KEY);
    location.reload();
  }
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/**
 * @param {string} method
 * @param {string} path Relative to `/v1/`.
 * @param {object} [body]
 * @param {Record<string, string>} [headers]
 */
export async function callApi(method, path, body, headers) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
  try {
    const response = await sendRequest(path, {
      method,
      headers,
      body: JSON.stringify(body),
      signal: controller.signal,
    });
    return response.status === 204 ? null : await response.json();
  } finally {
    clearTimeout(timer);
  }
}

/** @param {string} roomId */
export function getRoomPath(roomId) {
  return `rooms/${encodeURIComponent(roomId)}`;
}

/**
 * Passes each server-sent event to its handler until the stream ends. `EventSource` cannot send a token.
 * @param {() => void} handleOpen
 * @param {Record<string, (data: any) => void>} handlers By event type.
 */
export async function readEvents(handleOpen, handlers) {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), TIMEOUT_MS);
  let timer = startTimer();
  const reader = (await sendRequest("events?notices=true", { signal: controller.signal })).body?.getReader();
  const decoder = new TextDecoder();
  let buffer = "";
  handleOpen();
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    clearTimeout(timer);
    timer = startTimer();
    const events = (buffer + decoder.decode(chunk.value, { stream: true })).split("\n\n");
    buffer = events.pop() ?? "";
    for (const lines of events.map((event) => event.split("\n"))) {
      const [type, data] = ["event: ", "data: "].map((prefix) =>
        lines.find((line) => line.startsWith(prefix))?.slice(prefix.length),
      );
      if (type && data) handlers[type]?.(JSON.parse(data));
    }
  }
}
