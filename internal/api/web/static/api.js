// Calls the API in the Connect protocol's JSON form, and keeps the credential for it.

const TOKEN = "reprise-token";
const END_OF_STREAM = 2;
const FRAME_HEADER = 5;

export class ApiError extends Error {
  /** @param {{code?: string, message?: string}} failure */
  constructor(failure) {
    super(failure.message ?? failure.code);
    this.code = failure.code;
  }
}

const brokenOff = () => new ApiError({ code: "unavailable", message: "The answer broke off." });

/** Whether a call that failed so may succeed when the cluster is back. */
export const passing = (/** @type {unknown} */ error) =>
  error instanceof ApiError && ["unavailable", "deadline_exceeded", "canceled", "aborted"].includes(error.code ?? "");

/** Journal nodes serve only HTTPS, so plain HTTP is `reprise web`. */
export const proxied = location.protocol === "http:";

// A real token lasts as long as its tab. The proxy's key is shared by tabs, and dies with the proxy.
const storage = proxied ? localStorage : sessionStorage;

export const signedIn = () => storage.getItem(TOKEN) !== null;
export const signOut = () => storage.removeItem(TOKEN);
export const signIn = (/** @type {string} */ token) => storage.setItem(TOKEN, token);

/** Trades the secret in a link from `reprise web` for a session. */
export async function redeem(/** @type {string} */ secret) {
  const response = await post("session", { Authorization: `Bearer ${secret}` }, null);
  signIn((await response.json()).session);
}

/** Has the proxy refuse its key from now on. A token can only be revoked by an operator. */
export async function endSession() {
  // If this fails, the key is refused already, or has died with the proxy.
  if (proxied) await post("session/end", {}, null).catch(() => {});
}

/**
 * @param {string} path
 * @param {Record<string, string>} headers
 * @param {BodyInit | null} body
 * @param {AbortSignal} [signal]
 */
async function post(path, headers, body, signal) {
  headers = { Authorization: `Bearer ${storage.getItem(TOKEN)}`, ...headers };
  const response = await fetch(path, { method: "POST", headers, body, signal }).catch((error) => {
    const remedy = proxied ? "Is `reprise web` still running?" : "Try again, or open another journal node.";
    throw signal?.aborted ? error : new ApiError({ code: "unavailable", message: `There is no answer. ${remedy}` });
  });
  if (!response.ok) {
    throw new ApiError(await response.json().catch(() => ({ message: `The answer was HTTP ${response.status}.` })));
  }
  return response;
}

/**
 * @template {keyof api.Methods} M
 * @param {M} method
 * @param {api.Methods[M][0]} request
 * @param {AbortSignal} [signal]
 * @returns {Promise<api.Methods[M][1]>}
 */
export async function call(method, request, signal) {
  const headers = { "Content-Type": "application/json" };
  const response = await post(`reprise.v1.${method}`, headers, JSON.stringify(request), signal);
  return response.json().catch((error) => Promise.reject(signal?.aborted ? error : brokenOff()));
}

/**
 * Passes each response of a stream to onResponse, and returns the last.
 * @template {keyof api.Methods} M
 * @param {M} method
 * @param {api.Methods[M][0]} request
 * @param {AbortSignal} signal
 * @param {(response: api.Methods[M][1]) => void} onResponse
 * @returns {Promise<api.Methods[M][1]>}
 */
export async function stream(method, request, signal, onResponse) {
  const json = new TextEncoder().encode(JSON.stringify(request));
  const header = new DataView(new ArrayBuffer(FRAME_HEADER));
  header.setUint32(1, json.length);
  const headers = { "Content-Type": "application/connect+json" };
  const response = await post(`reprise.v1.${method}`, headers, new Blob([header, json]), signal);
  const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader();
  let unread = new Uint8Array();

  async function take(/** @type {number} */ count) {
    while (unread.length < count) {
      const { value } = await reader.read().catch(() => ({ value: undefined }));
      signal.throwIfAborted();
      if (!value) throw brokenOff();
      const joined = new Uint8Array(unread.length + value.length);
      joined.set(unread);
      joined.set(value, unread.length);
      unread = joined;
    }
    const taken = unread.slice(0, count);
    unread = unread.subarray(count);
    return taken;
  }

  for (let last = {}; ; onResponse(last)) {
    const frame = new DataView((await take(FRAME_HEADER)).buffer);
    const message = JSON.parse(new TextDecoder().decode(await take(frame.getUint32(1))));
    signal.throwIfAborted();
    if (frame.getUint8(0) & END_OF_STREAM) {
      if (message.error) throw new ApiError(message.error);
      return last;
    }
    last = message;
  }
}
