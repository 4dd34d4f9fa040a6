import { renewTokenIfDue } from "./api.js";
import { clusterPage } from "./cluster.js";
import { credentialsPage } from "./credentials.js";
import { dialogsClosed } from "./dialogs.js";
import { address, h, show } from "./dom.js";
import { openQueriesPage } from "./queries.js";
import { session, signOut } from "./session.js";
import { signInPage } from "./sign-in.js";
import { sqlPage } from "./sql.js";
import { tablePage } from "./table.js";
import { tablesPage } from "./tables.js";
import { tenantPage, tenantsPage } from "./tenants.js";
import { usagePage } from "./usage.js";
import { button } from "./widgets.js";

// A page takes the parameters in its address, and a signal that says when it has been left.
const TENANT_PAGES = new Map([
  ["Tables", (at, signal) => (at.table ? tablePage : tablesPage)(at, signal)],
  ["SQL", sqlPage],
  ["Usage", usagePage],
  ["Credentials", credentialsPage],
]);
const OPERATOR_PAGES = new Map([
  ["Cluster", clusterPage],
  ["Tenants", (at, signal) => (at.tenant ? tenantPage : tenantsPage)(at, signal)],
  ["Queries", openQueriesPage],
]);

let visit = new AbortController();

function render() {
  visit.abort();
  visit = new AbortController();
  if (!session()) {
    show(document.body, signInPage(render));
    return;
  }
  claimHistoryEntry();
  const pages = session().tenant ? TENANT_PAGES : OPERATOR_PAGES;
  const titles = [...pages.keys()];
  const [name, query] = location.hash.slice(1).split("?");
  const title = titles.find((each) => each.toLowerCase() === name) ?? titles[0];
  const page = pages.get(title)(Object.fromEntries(new URLSearchParams(query)), visit.signal);
  document.title = `${title} · Tallyhouse`;
  show(document.body, h("div.shell", sidebar(titles, title), h("main.stack", page)));
  document.querySelector("[autofocus]")?.focus();
}

/** An address holds names, so one that somebody else visited in this tab is dropped. */
function claimHistoryEntry() {
  const owner = session().owner ?? "";
  const isAnothers = (history.state?.owner ?? owner) !== owner;
  history.replaceState({ owner }, "", isAnothers ? location.pathname : location.href);
}

function leave() {
  history.replaceState(null, "", location.pathname);
  signOut();
}

function sidebar(titles, current) {
  const entry = (title) =>
    h("a", { href: address(title.toLowerCase()), "aria-current": title === current && "page" }, title);
  const { tenant, actor } = session();
  return h(
    "aside",
    h("div.brand", h("img", { src: "/console/icon.svg", alt: "" }), "Tallyhouse"),
    h("nav", titles.map(entry)),
    h(
      "div.who",
      h("small", tenant ? "Tenant" : "Operator"),
      h("strong", tenant ?? location.host),
      actor && h("small", `as ${actor}`),
      button("Sign out", leave),
    ),
  );
}

/** A double click or a held Enter is one press, however quickly the first is answered. */
function ignoreRepeat(event) {
  const typesNewline = event.target.matches("textarea") && !event.ctrlKey && !event.metaKey;
  const isHeld = event.repeat && event.key === "Enter" && !typesNewline;
  if (isHeld || (event.detail > 1 && event.target.matches("button.primary"))) {
    event.preventDefault();
    event.stopPropagation();
  }
}

addEventListener("click", ignoreRepeat, { capture: true });
addEventListener("keydown", ignoreRepeat, { capture: true });
// A dialog may hold a secret that cannot be shown again.
addEventListener("hashchange", () => dialogsClosed().then(render));
// A page from the browser's back-forward cache may be of an earlier sign-in.
addEventListener("pageshow", (event) => event.persisted && render());
// A failed renewal is tried again, and an expired token leads back to the sign-in page.
setInterval(() => renewTokenIfDue().catch(console.warn), 10_000);
render();
