import { h, svg } from "./dom.js";
import { duration } from "./format.js";

const SHORTEST_SPAN_MS = 30_000;
const LONGEST_GAP_MS = 10_000;

/** Plots one field of points that have an `atMs`. The line breaks where nothing was measured. */
export function plot(title, points, name, format, longestGapMs = LONGEST_GAP_MS) {
  const known = points.filter((point) => point[name] !== undefined);
  const endMs = Date.now();
  const spanMs = Math.max(SHORTEST_SPAN_MS, endMs - (points[0]?.atMs ?? endMs));
  const top = roundedUp(Math.max(1, ...known.map((point) => point[name])));
  const x = (point) => 100 - (100 * (endMs - point.atMs)) / spanMs;
  const y = (point) => 100 - (100 * point[name]) / top;
  const shapes = runs(points, name, longestGapMs).map((run) => {
    const line = run.map((point) => `${x(point)},${y(point)}`).join(" ");
    return [
      svg("polygon", { points: `${x(run[0])},100 ${line} ${x(run.at(-1))},100` }),
      svg("polyline", { points: `${x(run[0])},${y(run[0])} ${line}` }),
    ];
  });
  const rules = [0, 50, 100].map((level) => svg("line", { x1: 0, x2: 100, y1: level, y2: level }));
  return h(
    "figure.card.plot",
    h("figcaption", title, h("strong", format(points.at(-1)?.[name]))),
    h(
      "div.values",
      [top, top / 2, 0].map((level) => h("span", format(level))),
    ),
    svg(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title },
      rules,
      shapes,
    ),
    h("div.times", h("span", `${duration(Math.round(spanMs / 1000) * 1000)} ago`), h("span", "now")),
  );
}

function runs(points, name, longestGapMs) {
  const all = [[]];
  for (const point of points) {
    if (point[name] === undefined || point.atMs - all.at(-1).at(-1)?.atMs > longestGapMs) {
      all.push([]);
    }
    if (point[name] !== undefined) {
      all.at(-1).push(point);
    }
  }
  return all.filter((run) => run.length > 0);
}

function roundedUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}
