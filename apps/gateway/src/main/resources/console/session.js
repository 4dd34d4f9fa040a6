// Who is signed in. It lasts as long as the tab, and never holds a tenant's secret.
const KEY = "tallyhouse";

/** `{token}` for the operator, `{token, tenant, clientId, renewAtMs, clockOffsetMs}` for a tenant, or null. */
export function session() {
  return JSON.parse(sessionStorage.getItem(KEY));
}

export function keepSession(signedIn) {
  sessionStorage.setItem(KEY, JSON.stringify(signedIn));
}

export function signOut() {
  sessionStorage.clear();
  location.reload();
}
