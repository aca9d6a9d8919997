// Requests to the API of the node that served the page.

import { formatQuery } from "./routes.js";
import { getCredential, session } from "./session.js";

const REQUEST_TIMEOUT_MILLISECONDS = 30_000;
const MAX_ATTEMPT_COUNT = 4;

export class ApiError extends Error {
  /** `status` is the HTTP status, or 0 if there was no response. */
  constructor(status, message, retryAfterSeconds = 1) {
    super(message);
    this.retryAfterSeconds = retryAfterSeconds;
    this.status = status;
    this.isInvalidInput = status === 400 || status === 404;
    this.isOutage = [0, 429, 503].includes(status);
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
  const message = body.message ?? `HTTP status ${response.status}`;
  const error = new ApiError(response.status, message, Number(response.headers.get("Retry-After") ?? 1));
  if (error.status === 401 && session.identity)
    session.dispatchEvent(new CustomEvent("rejected", { detail: error }));
  throw error;
}

/** An overloaded node refuses reads, so repeat one after the time that the node asks for. */
export async function getJson(path, parameters = {}, timeoutMilliseconds = undefined) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await sendRequest(path + formatQuery(parameters), { method: "GET" }, timeoutMilliseconds);
    } catch (error) {
      if (error.status !== 429 || attemptCount === MAX_ATTEMPT_COUNT) throw error;
      await new Promise((resolve) =>
        setTimeout(resolve, 1000 * error.retryAfterSeconds * (1 + Math.random())),
      );
    }
  }
}

export const postJson = (path, body = {}) =>
  sendRequest(path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
