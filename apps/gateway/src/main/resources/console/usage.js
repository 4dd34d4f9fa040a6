import { get, tenantPath } from "./api.js";
import { h } from "./dom.js";
import { bytes, count, literal, rate, time } from "./format.js";
import { live } from "./loading.js";
import { meteringView } from "./metering.js";
import { card, code, column, figures, grid, heading, numeric } from "./widgets.js";

/** They have no default, so a tenant's limits name them only once they are set. */
export const QUOTAS = ["stored-bytes", "cpu-seconds-per-day"];

/** The limits on what a tenant has at once. All others are on what it spends in a second. */
const LEVELS = new Set(["tables", "connections", "open-queries", "pins-per-shard", ...QUOTAS]);

const REFUSAL_COLUMNS = [
  column("Latest", (refusal) => time(refusal["at-ms"])),
  numeric("Times", (refusal) => count(refusal.count)),
  numeric("Status", ({ status }) => String(status)),
  column("Cause", ({ cause }) => cause),
  column("Request", ({ request }) => request),
  column("Request id", (refusal) => code(refusal["request-id"])),
];

export const unitOf = (limit) => (LEVELS.has(limit) ? "" : "/s");
export const amount = (limit, value) =>
  (limit.endsWith("bytes") ? bytes : rate)(value) + (value === undefined ? "" : unitOf(limit));

/** Each node counts from its own start, so behind a load balancer only two readings of one node give a rate. */
export class Readings {
  #latest = new Map();

  /** Gives the rate of whichever total `totalIn` picks from a reading, or undefined after only one. */
  add(usage) {
    const before = this.#latest.get(usage["counted-since-ms"]);
    const atMs = performance.now();
    this.#latest.set(usage["counted-since-ms"], { usage, atMs });
    return (totalIn) => before && ((totalIn(usage) - totalIn(before.usage)) * 1000) / (atMs - before.atMs);
  }
}

export function usagePage(_, signal) {
  return [
    heading("Usage", "Over the whole cluster. Only the operator can change a limit."),
    usageView(tenantPath(""), signal),
    meteringView(tenantPath(""), signal),
  ];
}

async function openQueries(tenantRoute, pageToken) {
  const page = await get(`${tenantRoute}/queries`, { open: true, pageToken });
  const next = page["next-page-token"];
  return page.queries.length + (next ? await openQueries(tenantRoute, next) : 0);
}

export function usageView(tenantRoute, signal) {
  const readings = new Readings();
  return live(2000, signal, async () => {
    const usage = await get(`${tenantRoute}/usage`);
    const perSecond = readings.add(usage);
    usage.used["open-queries"] = await openQueries(tenantRoute).catch(() => undefined);
    const now = (name) => (LEVELS.has(name) ? usage.used[name] : perSecond(({ used }) => used[name]));
    const rows = Object.entries(usage.limits).map(([name, limit]) => ({ name, limit, now: now(name) }));
    const meter = ({ name, limit, now }) => {
      const max = Number(literal(limit));
      return now !== undefined && h("meter", { max, value: now, high: max * 0.8, optimum: 0, "aria-label": name });
    };
    const columns = [
      column("Limit", ({ name }) => name),
      column("", meter),
      numeric("Now", ({ name, now }) => amount(name, now)),
      numeric("Allowed", ({ name, limit }) => amount(name, limit)),
      numeric(
        "Since this node started",
        ({ name }) => !LEVELS.has(name) && (name === "bytes" ? bytes : count)(usage.used[name]),
      ),
    ];
    return [
      figures({
        "Tables and views": count(usage.used.tables),
        Connections: count(usage.used.connections),
        "Refused by limits": count(usage.refused),
        "Slowed for a backlog": usage.slowdown > 1 ? `${usage.slowdown}×` : "no",
      }),
      card("Against limits", grid(columns, rows)),
      card("Recent refusals", grid(REFUSAL_COLUMNS, usage["recent-refusals"], "None.")),
    ];
  });
}
