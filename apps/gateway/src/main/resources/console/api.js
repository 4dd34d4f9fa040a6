import { dialogsClosed } from "./dialogs.js";
import { queryOf } from "./dom.js";
import { expireSession, keepSession, session } from "./session.js";

const ATTEMPTS = 4;
const TIMEOUT_MS = 40_000;
const LONGEST_PAUSE_SECONDS = 5;
// The server looks a key up before it gives one of these, and may give it to that key for good.
const SETTLING_REFUSALS = [404, 409, 410];

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A template tag that keeps each value within one segment of a path. */
export function path(literals, ...values) {
  return String.raw(literals, ...values.map(encodeURIComponent));
}

export const tenantPath = (rest) => path`/v1/${session().tenant}` + rest;
export const get = (route, query) => call("GET", route, { query });

const unsettledKey = (method, route, body) => `${method} ${route} ${JSON.stringify(body)}`;

/** Whether calling this would resend a change whose outcome is still unknown. */
export const isUnsettled = (method, route, { body, keys }) => keys.getItem(unsettledKey(method, route, body)) !== null;

/**
 * The `keys` of one dialog: pressing its button again resends its last change. The same words at any other time are a
 * new change, which the old answer would only seem to make.
 */
export function lastChange() {
  let last;
  return {
    getItem: (request) => (last?.request === request ? last.key : null),
    setItem(request, key) {
      last = { request, key };
    },
    removeItem() {
      last = undefined;
    },
  };
}

/**
 * Resends what was refused for now or has an unknown outcome. The request key makes that safe. A change's key stays
 * in `keys` until an answer settles it, so asking for it again with those is a resend too.
 */
export async function call(method, route, { query = {}, body, token = session().token, keys = lastChange() } = {}) {
  const request = { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) };
  const unsettled = unsettledKey(method, route, body);
  let mayHaveApplied = isUnsettled(method, route, { body, keys });
  if (method !== "GET") {
    request.headers["Idempotency-Key"] = keys.getItem(unsettled) ?? newKey();
    keys.setItem(unsettled, request.headers["Idempotency-Key"]);
  }
  for (let attempt = 1; ; attempt++) {
    const reply = await send(`${route}?${queryOf(query)}`, request);
    if (reply.status >= 200 && reply.status < 300) {
      keys.removeItem(unsettled);
      return parse(reply.text);
    }
    if (reply.status === 401) {
      // A dialog may hold a secret that cannot be shown again.
      dialogsClosed().then(() => token === session()?.token && expireSession());
    }
    mayHaveApplied ||= method !== "GET" && reply.status >= 500;
    if ((reply.status !== 429 && reply.status < 500) || attempt === ATTEMPTS) {
      if (!mayHaveApplied || SETTLING_REFUSALS.includes(reply.status)) {
        keys.removeItem(unsettled);
      }
      throw refusal(reply, mayHaveApplied);
    }
    await pause(1000 * Math.min(reply.retryAfterSeconds ?? 1, LONGEST_PAUSE_SECONDS));
  }
}

/** The part of a session that a client id and secret give. */
export async function grantFor(clientId, secret) {
  const granted = await newToken({ grant_type: "client_credentials", client_id: clientId, client_secret: secret });
  return { ...granted, clientId };
}

async function newToken(form) {
  const reply = await send("/v1/oauth/tokens", { method: "POST", body: new URLSearchParams(form) });
  if (reply.status !== 200) {
    throw refusal(reply, false);
  }
  const { access_token: token, expires_in: seconds } = parse(reply.text);
  const encoded = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
  const claims = JSON.parse(new TextDecoder().decode(Uint8Array.from(encoded, (byte) => byte.charCodeAt(0))));
  // By the cluster's clock, and up to a second early, since a token's expiry is rounded up.
  const issuedAtMs = (claims.exp - seconds - 1) * 1000;
  return {
    token,
    // A credential that is made again under its name has the same client id, but another first secret.
    actor: claims.credential,
    owner: `${claims.tenant} ${claims.credential} ${claims.first}`,
    renewAtMs: Date.now() + (seconds * 1000) / 2,
    clockOffsetMs: issuedAtMs - Date.now(),
  };
}

export async function renewTokenIfDue() {
  if (session()?.renewAtMs < Date.now()) {
    const grant = "urn:ietf:params:oauth:grant-type:token-exchange";
    const renewed = await newToken({ grant_type: grant, subject_token: session().token });
    keepSession({ ...session(), ...renewed });
  }
}

async function send(url, request) {
  try {
    const reply = await fetch(url, { ...request, cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
    return { status: reply.status, text: await reply.text(), retryAfterSeconds: reply.headers.get("Retry-After") };
  } catch {
    return { status: 504, text: JSON.stringify({ error: { message: `${location.host} does not answer` } }) };
  }
}

function refusal({ status, text }, mayHaveApplied) {
  const body = text.startsWith("{") ? JSON.parse(text) : {};
  const cause = body.error?.message ?? body.error_description ?? `the server answered ${status}`;
  const message = mayHaveApplied ? `The change may or may not have been made: ${cause}` : cause;
  return Object.assign(new Error(message), { status });
}

/** A long that a double would round keeps its digits, and a negative zero its sign. */
function parse(text) {
  const exact = (_, value, context) =>
    (Number.isInteger(value) && !Number.isSafeInteger(value)) || Object.is(value, -0)
      ? JSON.rawJSON(context.source)
      : value;
  return text ? JSON.parse(text, exact) : null;
}

/**
 * A UUIDv7, whose date lets the server tell a key that it has lost from a new one. The browser's clock may be hours
 * wrong, so a session that has not learned the cluster's, as the operator's has not, sends keys with no date.
 */
function newKey() {
  const hex = (number, digits) => number.toString(16).padStart(digits, "0");
  const random = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => hex(byte, 2)).join("");
  const offsetMs = session()?.clockOffsetMs;
  if (offsetMs === undefined) {
    return random;
  }
  const time = hex(Date.now() + offsetMs, 12);
  return `${time.slice(0, 8)}-${time.slice(8)}-7${random.slice(0, 3)}-8${random.slice(3, 6)}-${random.slice(6, 18)}`;
}
