import { get, path, tenantPath } from "./api.js";
import { address, h, show } from "./dom.js";
import { bytes, count, LEVEL_SEPARATOR } from "./format.js";
import { listing } from "./loading.js";
import { session } from "./session.js";
import { card, column, empty, grid, heading, link, numeric, searchBox } from "./widgets.js";

export const tablePath = (namespace, table) => tenantPath(path`/namespaces/${namespace}/tables/${table}`);

/** Links to the tenant and to each level of a namespace. */
export function breadcrumbs(namespace) {
  const levels = namespace ? namespace.split(LEVEL_SEPARATOR) : [];
  const crumb = (level, index) =>
    link(level, "tables", { namespace: levels.slice(0, index + 1).join(LEVEL_SEPARATOR) });
  return h("span.breadcrumbs", link(session().tenant, "tables"), levels.map(crumb));
}

export function tablesPage({ namespace, search }) {
  const lists = h("div.stack");
  const list = (prefix) => {
    const named = (route, more) => (page) => get(tenantPath(route), { ...page, ...more, "name-prefix": prefix });
    const none = (what) => (prefix ? `No ${what} starts with “${prefix}”.` : `No ${what}s here.`);
    const inside = path`/namespaces/${namespace}`;
    const tables = (reply) => tableGrid(namespace, reply.identifiers, none("table"));
    const views = (reply) =>
      nameList(
        reply.identifiers.map(({ name }) => link(name, "sql", { namespace, table: name })),
        none("view"),
      );
    const namespaces = (reply) => nameList(reply.namespaces.map(namespaceLink), none("namespace"));
    const children = card("Namespaces", listing(named("/namespaces", { parent: namespace }), namespaces));
    if (!namespace) {
      return show(lists, children);
    }
    const others = h("div.stack", children, card("Views", listing(named(`${inside}/views`), views)));
    return show(lists, h("div.with-side", card("Tables", listing(named(`${inside}/tables`), tables)), others));
  };
  const box = searchBox("Name starts with…", search, (prefix) => {
    if (lists.isConnected) {
      history.replaceState(history.state, "", address("tables", { namespace, search: prefix || null }));
      list(prefix);
    }
  });
  box.autofocus = true;
  const subtitle = namespace ? breadcrumbs(namespace) : "Choose a namespace to see its tables and views.";
  return [heading(namespace?.split(LEVEL_SEPARATOR).at(-1) ?? "Tables", subtitle, box), list(search)];
}

function namespaceLink(levels) {
  return link(levels.at(-1), "tables", { namespace: levels.join(LEVEL_SEPARATOR) });
}

function nameList(links, whenEmpty) {
  return links.length === 0 ? empty(whenEmpty) : h("div.names", links);
}

/** The names show at once, and each row's totals as they arrive. */
function tableGrid(namespace, identifiers, whenEmpty) {
  const total = (title, name, format) =>
    numeric(title, ({ head }) => {
      const cell = h("span");
      head.then(
        (found) => show(cell, format(found[name])),
        (error) => show(cell, h("abbr", { title: error.message }, "?")),
      );
      return cell;
    });
  return grid(
    [
      column("Name", ({ table }) => link(table, "tables", { namespace, table })),
      total("Rows", "total-records", count),
      total("Size", "total-files-size", bytes),
      total("Files", "total-data-files", count),
      total("Snapshot", "snapshot-id", String),
    ],
    identifiers.map(({ name }) => ({ table: name, head: get(`${tablePath(namespace, name)}/head`) })),
    whenEmpty,
  );
}
