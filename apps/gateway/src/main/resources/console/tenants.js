import { call, get, lastChange, path } from "./api.js";
import { ask } from "./dialogs.js";
import { h, show } from "./dom.js";
import { count, literal, rate } from "./format.js";
import { listing, live, slot } from "./loading.js";
import { meteringView } from "./metering.js";
import { amount, QUOTAS, Readings, unitOf, usageView } from "./usage.js";
import { badge, button, card, column, field, grid, heading, link, numeric, searchBox } from "./widgets.js";

const RANKED = 10;
const nameColumn = column("Tenant", ({ name }) => link(name, "tenants", { tenant: name }));

export function tenantsPage(_, signal) {
  const all = h("div");
  const columns = [nameColumn, column("State", ({ state }) => badge(state, state === "active" ? "good" : "warn"))];
  const render = (reply) => grid(columns, reply.tenants, "No tenants.");
  const list = (prefix) =>
    show(
      all,
      listing((page) => get("/admin/v1/tenants", { ...page, "name-prefix": prefix }), render),
    );
  return [
    heading("Tenants", "Open one to see its usage and change its limits."),
    rankings(signal),
    card("All tenants", list(), searchBox("Name starts with…", "", list)),
  ];
}

function rankings(signal) {
  const readings = new Map();
  const rated = (tenant) => {
    if (!readings.has(tenant.name)) {
      readings.set(tenant.name, new Readings());
    }
    const perSecond = readings.get(tenant.name).add(tenant);
    const spent = Object.keys(tenant.used).map((limit) => [limit, perSecond(({ used }) => used[limit])]);
    return { ...tenant, refusing: perSecond(({ refused }) => refused), ...Object.fromEntries(spent) };
  };
  return live(3000, signal, async () => {
    const tenants = (await get("/admin/v1/usage")).tenants.map(rated);
    const whenEmpty =
      tenants.length > 0 && tenants.every((each) => each.refusing === undefined) ? "Measuring…" : "No tenant is busy.";
    return h("div.halves", card("Heaviest now", heaviest(tenants, whenEmpty)), card("Throttled", throttled(tenants)));
  });
}

function heaviest(tenants, whenEmpty) {
  // What a limit calls a cost is comparable between requests, and a call to the store counts as 16 KiB.
  const weight = (each) =>
    each.commits + each["large-commits"] + each.reads + each.ddl + each.queries + each.bytes / 16_384;
  const spent = (title, limit) => numeric(title, (each) => amount(limit, each[limit]));
  const busy = tenants.filter((each) => weight(each) > 0).sort((one, other) => weight(other) - weight(one));
  const columns = [nameColumn, spent("Commits", "commits"), spent("Reads", "reads"), spent("Bytes", "bytes")];
  return grid(columns, busy.slice(0, RANKED), whenEmpty);
}

function throttled(tenants) {
  const held = tenants
    .filter((each) => each.refused > 0 || each.slowdown > 1)
    .sort(
      (one, other) => other.refusing - one.refusing || other.slowdown - one.slowdown || other.refused - one.refused,
    );
  const columns = [
    nameColumn,
    column("", ({ slowdown }) => slowdown > 1 && badge(`slowed ${slowdown}× for its backlog`, "warn")),
    numeric("Refusals/s", (each) => rate(each.refusing)),
    numeric("In all", (each) => count(each.refused)),
  ];
  return grid(columns, held.slice(0, RANKED), "No tenant has been refused or slowed.");
}

export function tenantPage({ tenant }, signal) {
  const route = path`/admin/v1/tenants/${tenant}`;
  const failure = slot();
  const edit = button("Edit limits", () => failure.load(() => editLimits(tenant, `${route}/limits`)), "primary");
  return [
    heading(tenant, link("All tenants", "tenants"), edit),
    failure,
    usageView(route, signal),
    meteringView(route, signal),
  ];
}

async function editLimits(tenant, route) {
  const { limits, set } = await get(route);
  const before = (name) => (name in set ? literal(set[name]) : "");
  const input = (name) =>
    h("input", {
      name,
      inputmode: "numeric",
      pattern: "0|[1-9][0-9]*",
      value: before(name),
      placeholder: name in set ? "default" : literal(limits[name] ?? "none"),
    });
  const names = [...new Set([...Object.keys(limits), ...QUOTAS])];
  const fields = names.map((name) => field(name + unitOf(name), input(name)));
  const keys = lastChange();
  const sent = new Set();
  ask(
    `Limits of ${tenant}`,
    [h("p", "A field that is empty or 0 follows the default."), h("div.halves", fields)],
    "Save",
    (values) => {
      // Only what was edited is sent, so another operator's change to the rest stays.
      // A field that was put back counts too, since an earlier attempt may have changed it.
      const edited = Object.entries(values).filter(([name, text]) => text !== before(name) || sent.has(name));
      for (const [name] of edited) {
        sent.add(name);
      }
      const body = Object.fromEntries(edited.map(([name, text]) => [name, exactNumber(text)]));
      return call("POST", route, { body, keys });
    },
  );
}

function exactNumber(digits) {
  return Number.isSafeInteger(Number(digits)) ? Number(digits) : JSON.rawJSON(digits);
}
