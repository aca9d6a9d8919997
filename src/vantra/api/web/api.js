// Requests to the API of the node that served the page.

import { formatQuery } from "./routes.js";
import { getCredential, session } from "./session.js";

const REQUEST_TIMEOUT_MILLISECONDS = 30_000;

export class ApiError extends Error {
  /** `status` is the HTTP status, or 0 if there was no response. */
  constructor(status, message) {
    super(message);
    this.status = status;
    this.isInvalidInput = status === 400 || status === 404;
    this.isOutage = status === 0 || status === 503;
  }
}

async function sendRequest(path, options, timeoutMilliseconds = REQUEST_TIMEOUT_MILLISECONDS) {
  // A valid credential is URL-safe. Encoding lets the node reject others instead of fetch() throwing.
  const headers = { Authorization: `Bearer ${encodeURIComponent(getCredential())}`, ...options.headers };
  let response;
  try {
    response = await fetch(`v1/${path}`, {
      ...options,
      headers,
      signal: AbortSignal.timeout(timeoutMilliseconds),
    });
  } catch {
    const outcome = options.method === "POST" ? ", so the outcome is unknown" : "";
    throw new ApiError(0, `the node at ${location.host} did not respond${outcome}`);
  }
  if (response.ok) return response.json();
  const body = await response.json().catch(() => ({}));
  const error = new ApiError(response.status, body.message ?? `HTTP status ${response.status}`);
  if (error.status === 401 && session.identity)
    session.dispatchEvent(new CustomEvent("rejected", { detail: error }));
  throw error;
}

export const getJson = (path, parameters = {}, timeoutMilliseconds = undefined) =>
  sendRequest(path + formatQuery(parameters), { method: "GET" }, timeoutMilliseconds);

export const postJson = (path, body = {}) =>
  sendRequest(path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
