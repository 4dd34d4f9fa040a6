import { call, get, grantFor, lastChange, path, tenantPath } from "./api.js";
import { ask, tell } from "./dialogs.js";
import { h, show } from "./dom.js";
import { time } from "./format.js";
import { slot } from "./loading.js";
import { keepSession, session } from "./session.js";
import { badge, button, card, code, column, field, grid, heading, numeric, problem } from "./widgets.js";

export function credentialsPage() {
  const list = slot();
  const offer = h("div");
  let shown = [];
  const all = async () => (await get(tenantPath("/credentials"))).credentials;
  const change = async (keys, method, route, body) => {
    const reply = await call(method, tenantPath(`/credentials${route}`), { body, keys });
    if (reply) {
      showSecret(reply);
    }
    // The session's token ends with the secret that it came from.
    if (reply && reply["client-id"] === session().clientId) {
      await grantFor(reply["client-id"], reply["client-secret"]).then(
        (granted) => keepSession({ ...session(), ...granted }),
        console.warn,
      );
    }
    refresh();
  };
  const create = () => {
    const name = h("input", { name: "credential", required: true, autocomplete: "off" });
    const roles = ["read", "write", "admin"].map((role) => h("option", role));
    const fields = [field("Name", name), field("Role", h("select", { name: "role" }, roles))];
    const terms = [
      field("Grants, one a line; none covers the whole tenant", h("textarea", { name: "grants", spellcheck: "false" })),
      field("Expires at the start of this day (UTC)", h("input", { name: "expires", type: "date" })),
    ];
    const keys = lastChange();
    ask("New credential", [...fields, ...terms], "Create", ({ credential, role, grants, expires }) =>
      change(keys, "POST", "", {
        credential,
        role,
        grants: grants === "" ? undefined : grants.split(/\r?\n/).filter((line) => line.trim() !== ""),
        "expires-at-ms": expires === "" ? undefined : Date.parse(expires),
      }),
    );
  };
  const rotate = ({ credential }) => {
    const minutes = h("input", { name: "minutes", type: "number", min: 0, value: 60, required: true });
    const keys = lastChange();
    ask(`Rotate ${credential}`, field("Minutes for which the old secret still works", minutes), "Rotate it", (values) =>
      change(keys, "POST", path`/${credential}/rotate`, { "overlap-seconds": values.minutes * 60 }),
    );
  };
  const revoke = (revoked) => {
    const { credential } = revoked;
    const keys = lastChange();
    const remove = () => change(keys, "DELETE", path`/${credential}`);
    // Another admin may have been revoked since the list was drawn.
    const present = slot(async () => warnings(revoked, await all()));
    ask(`Revoke ${credential}?`, show(present, warnings(revoked, shown)), "Revoke it", remove);
  };
  const columns = [
    column("Name", (each) => each.credential),
    column("Role", (each) => badge(each.role)),
    column("Client id", (each) => code(each["client-id"])),
    column("Covers", (each) => each.trust?.issuer ?? each.grants?.join(", ") ?? "The whole tenant"),
    column("Expires", (each) => time(each["expires-at-ms"])),
    column("Secret made", (each) => time(each["secret-made-at-ms"])),
    column("Old secret ends", (each) => time(each["previous-secret-ends-at-ms"])),
    numeric("", (each) => [button("Rotate", () => rotate(each)), button("Revoke", () => revoke(each), "danger")]),
  ];
  const refresh = () =>
    list.load(async () => {
      shown = await all();
      // Only a credential that may list them may make one.
      if (!offer.hasChildNodes()) {
        show(offer, button("New credential", create, "primary"));
      }
      return grid(columns, shown);
    });
  refresh();
  return [
    heading("Credentials", "A grant is a privilege and a name, such as read:marts or append:app.events.", offer),
    card("All credentials", list),
  ];
}

function warnings(revoked, credentials) {
  const isLastAdmin = credentials.every((each) => each.role !== "admin" || each.credential === revoked.credential);
  const message = "This is the last admin credential. Without it, only the operator can make or rotate credentials.";
  return [
    isLastAdmin && problem({ message }),
    revoked["client-id"] === session().clientId && h("p", "You are signed in with it, and will be signed out."),
    h("p", "Its tokens, storage credentials and queries end within a minute. This cannot be undone."),
  ];
}

function showSecret(made) {
  const copyable = (name) =>
    h("input", { name, readonly: true, value: made[name], onfocus: ({ target }) => target.select() });
  tell(`The secret of ${made.credential}`, [
    h("p", "Copy it now. Only its hash is kept, so it cannot be shown again."),
    field("Client id", copyable("client-id")),
    field("Client secret", copyable("client-secret")),
  ]);
}
