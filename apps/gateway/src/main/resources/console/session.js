// Who is signed in. It lasts as long as the tab, and never holds a tenant's secret.
const KEY = "tallyhouse";
const EXPIRED_OWNER = "expired owner";

/** `{token}` for the operator, `{token, tenant, clientId, owner, renewAtMs, clockOffsetMs}` for a tenant, or null. */
export function session() {
  return JSON.parse(sessionStorage.getItem(KEY));
}

export function keepSession(signedIn) {
  sessionStorage.setItem(KEY, JSON.stringify(signedIn));
}

/** What an expired session left in the tab is only for the credential that it had. */
export function beginSession(signedIn) {
  if (sessionStorage.getItem(EXPIRED_OWNER) !== signedIn.owner) {
    sessionStorage.clear();
  }
  keepSession(signedIn);
}

/** The user did not ask to leave, so unsaved SQL and the keys of unsettled changes wait for their next sign-in. */
export function expireSession() {
  sessionStorage.setItem(EXPIRED_OWNER, session().owner ?? "");
  sessionStorage.removeItem(KEY);
  location.reload();
}

export const hasExpired = () => sessionStorage.getItem(EXPIRED_OWNER) !== null;

export function signOut() {
  sessionStorage.clear();
  location.reload();
}
