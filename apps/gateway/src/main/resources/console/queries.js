import { call, get, path, pause } from "./api.js";
import { ask } from "./dialogs.js";
import { h, show } from "./dom.js";
import { duration, time } from "./format.js";
import { listing, slot } from "./loading.js";
import { badge, button, card, column, grid, heading, link, numeric } from "./widgets.js";

const FOLLOW_MS = 2000;
const TONES = { finished: "good", running: "warn", failed: "bad" };

export const isOpen = (query) => query.state === "queued" || query.state === "running";
export const stateBadge = (query) => badge(query.state, TONES[query.state]);
export const elapsed = (query) =>
  duration(Math.max(0, (query["ended-at-ms"] ?? Date.now()) - query["submitted-at-ms"]));

export const queryColumns = [
  column("State", stateBadge),
  column("Statement", (query) => h("code.one-line", { title: query.sql }, query.sql ?? "(private or expired)")),
  column("By", ({ actor }) => actor),
  column("Submitted", (query) => time(query["submitted-at-ms"])),
  numeric("Time", elapsed),
];

/** A grid whose open queries are followed to their end. Only their cells are redrawn, so no press of a button is lost. */
export function followedQueries(
  queries,
  latestOf,
  actionColumn,
  whenEmpty = "No queries yet.",
  columns = queryColumns,
) {
  const redraws = [];
  const followed = (plain) => ({
    ...plain,
    cell: (query) => {
      const cell = h("div", plain.cell(query));
      if (isOpen(query)) {
        redraws.push(() => show(cell, plain.cell(query)));
      }
      return cell;
    },
  });
  const element = grid(
    [...columns.map((each) => (queryColumns.includes(each) ? followed(each) : each)), actionColumn],
    queries,
    whenEmpty,
  );
  const update = async (query) => Object.assign(query, await latestOf(query));
  (async () => {
    await pause(FOLLOW_MS);
    while (element.isConnected && queries.some(isOpen)) {
      await Promise.allSettled(document.hidden ? [] : queries.filter(isOpen).map(update));
      for (const redraw of redraws) {
        redraw();
      }
      await pause(FOLLOW_MS);
    }
  })();
  return element;
}

/** The operator's view. */
export function openQueriesPage() {
  const list = slot();
  const cancel = (query) =>
    ask("Cancel this query?", h("code.one-line", query.sql), "Cancel the query", async () => {
      const route = path`/admin/v1/tenants/${query.tenant}/queries/${query["query-id"]}`;
      const { state, result = {} } = await call("DELETE", route).finally(refresh);
      if (state !== "cancelled") {
        const effect = "rows-changed" in result ? ", and its write has landed" : "";
        throw new Error(`Not stopped: the query had already ${state}${effect}.`);
      }
    });
  const columns = [
    column("Tenant", ({ tenant }) => link(tenant, "tenants", { tenant })),
    ...queryColumns,
    column("Worker", (query) => query.worker),
  ];
  const stops = new WeakMap();
  const stop = numeric("", (query) => {
    const made = button("Stop", () => cancel(query));
    stops.set(query, made);
    return made;
  });
  const latestOf = async (query) => {
    const latest = await asListedNow(query);
    if (!isOpen(latest)) {
      stops.get(query).remove();
    }
    return latest;
  };
  const render = (reply) => [
    followedQueries(reply.queries, latestOf, stop, "Nothing is queued or running.", columns),
    h("footer", `As of ${time(Date.now())}`),
  ];
  const refresh = () => list.load(async () => listing((page) => get("/admin/v1/queries", page), render));
  refresh();
  return [heading("Queries", "Every tenant's SQL.", button("Refresh", refresh)), card("Queued and running", list)];
}

/** The operator has no route to one query, and a busy tenant's may have left the page of its newest. */
async function asListedNow(query) {
  const route = path`/admin/v1/tenants/${query.tenant}/queries`;
  const among = ({ queries }) => queries.find((each) => each["query-id"] === query["query-id"]);
  const open = await get(route, { open: true });
  return among(open) ?? among(await get(route)) ?? (open["next-page-token"] ? query : { state: "ended" });
}
