import { get } from "./api.js";
import { h } from "./dom.js";
import { bytes, count, literal, rate } from "./format.js";
import { live } from "./loading.js";
import { plot } from "./plot.js";
import { card, figures } from "./widgets.js";

const HOUR_MS = 3_600_000;
const PLOTTED_HOURS = 7 * 24;
const MEASURES = [
  ["Stored", "stored-bytes", bytes],
  ["Events", "events", count],
  ["Commits", "commits", count],
  ["CPU seconds", "cpu-seconds", rate],
];

const valueIn = (line, name) => Number(literal(line?.[name] ?? 0));

/** What a tenant is billed for: this month's sums, and the last week by the hour. */
export function meteringView(tenantRoute, signal) {
  return live(30_000, signal, async () => {
    const firstMs = (Math.floor(Date.now() / HOUR_MS) - PLOTTED_HOURS + 1) * HOUR_MS;
    const [month, week] = await Promise.all([
      get(`${tenantRoute}/metering`, { by: "period" }),
      get(`${tenantRoute}/metering`, { from: new Date(firstMs).toISOString() }),
    ]);
    const byHour = new Map(week.usage.map((line) => [Date.parse(line.hour), line]));
    const points = Array.from({ length: PLOTTED_HOURS }, (_, index) => {
      const atMs = firstMs + index * HOUR_MS;
      return { atMs, ...Object.fromEntries(MEASURES.map(([, name]) => [name, valueIn(byHour.get(atMs), name)])) };
    });
    const sums = MEASURES.map(([title, name, format]) => [title, format(valueIn(month.usage[0], name))]);
    return [
      card("This month", figures(Object.fromEntries(sums))),
      h(
        "div.halves",
        MEASURES.map(([title, name, format]) => plot(`${title}, by the hour`, points, name, format, HOUR_MS)),
      ),
    ];
  });
}
