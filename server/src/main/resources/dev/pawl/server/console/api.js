// Reads the node's HTTP API with the token of this browser tab.

const TOKEN_STORAGE_KEY = "pawl-token";
const TIMEOUT_MILLIS = 30_000;
const POST_TIMEOUT_MILLIS = 600_000;
const HEALTH_TIMEOUT_MILLIS = 3_000;
const RETRY_DELAY_MILLIS = 2_000;

/** A browser has six connections to a host, and the health check needs one. */
const MAX_OPEN_REQUEST_COUNT = 5;

const waitingRequests = [];
let openRequestCount = 0;

/** An error that the same request may not get later. */
export class TemporaryError extends Error {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) !== null;
}

export function setToken(token) {
  if (!/^[ -~]*$/.test(token)) {
    throw new Error("The token has a character that no token has, such as a curly quote.");
  }
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}

/** Returns the JSON of `/v1/` and `segments`, or throws an error with the problem's detail. */
export function getJson(segments, query = {}, signal = new AbortController().signal) {
  return queueRequest(segments, query, signal, {}, TIMEOUT_MILLIS);
}

/** Like `getJson`, for a long request with a file as its body. */
export async function postFile(segments, query, file, signal) {
  // A browser refuses to read a file that has changed since it was chosen.
  const body = await file.arrayBuffer().catch(() => {
    throw new Error(`${file.name} has changed or moved; choose it again.`);
  });
  return queueRequest(segments, query, signal, { method: "POST", body }, POST_TIMEOUT_MILLIS);
}

async function queueRequest(segments, query, signal, options, timeoutMillis) {
  if (openRequestCount++ >= MAX_OPEN_REQUEST_COUNT) {
    await new Promise((resolve) => waitingRequests.push(resolve));
  }
  try {
    signal.throwIfAborted();
    return await fetchJson(segments, query, {
      ...options,
      signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMillis)]),
    });
  } finally {
    openRequestCount--;
    waitingRequests.shift()?.();
  }
}

async function fetchJson(segments, query, options) {
  const path = segments.map(encodeSegment).join("/");
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_STORAGE_KEY)}` },
    ...options,
  }).catch(throwUnanswered);
  if (!response.headers.get("Content-Type")?.includes("json")) {
    throw new TemporaryError(
      `A proxy in front of the node answered with status ${response.status}.`,
    );
  }
  const body = JSON.parse(await response.text().catch(throwUnanswered), keepLargeIntegers);
  if (response.status === 401) {
    window.dispatchEvent(new Event("tokenrefused"));
  }
  if (!response.ok) {
    const isTemporary = response.status === 429 || response.status > 500;
    throw new (isTemporary ? TemporaryError : Error)(`${body.code}: ${body.detail}`);
  }
  return body;
}

function throwUnanswered() {
  throw new TemporaryError("The node did not answer.");
}

/** Resolves when it is time to repeat a request, and the tab is visible. */
export async function waitToRepeat(delayMillis = RETRY_DELAY_MILLIS) {
  do {
    await new Promise((resolve) => setTimeout(resolve, delayMillis));
  } while (document.hidden);
}

export function isNodeAnswering() {
  return fetch("healthz", { signal: AbortSignal.timeout(HEALTH_TIMEOUT_MILLIS) }).then(
    (response) => response.ok,
    () => false,
  );
}

function encodeSegment(segment) {
  if (segment === "." || segment === "..") {
    throw new Error(`A browser cannot put "${segment}" in a URL; use the pawl command.`);
  }
  return encodeURIComponent(segment);
}

/** Keeps a 64-bit integer as its text, if a JavaScript number would round it. */
function keepLargeIntegers(_name, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? context.source : value;
}
