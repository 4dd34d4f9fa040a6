const HISTORY_MS = 300_000;
const BUCKET = "commits.within.ms.";

/** Turns the nodes' running totals into points of `{atMs, rate, p99Ms}` for the whole cluster. */
export class CommitHistory {
  points = [];
  #previous = new Map();

  add(nodes, atMs) {
    const spans = nodes
      .map(({ id, figures }) => ({ now: figures, before: this.#previous.get(id) }))
      .filter(
        ({ now, before }) => before && now["uptime.ms"] > before["uptime.ms"] && grown({ now, before }, "commits") >= 0,
      );
    this.#previous = new Map(nodes.map(({ id, figures }) => [id, figures]));
    if (spans.length > 0) {
      // Each node's own clock says how long its totals took to grow, however late they were reported.
      const rate = sum(spans, (span) => (1000 * grown(span, "commits")) / grown(span, "uptime.ms"));
      this.points = [
        ...this.points.filter((point) => point.atMs > atMs - HISTORY_MS),
        { atMs, rate, p99Ms: p99Ms(spans) },
      ];
    }
  }
}

const sum = (items, valueIn) => items.reduce((total, item) => total + valueIn(item), 0);
const grown = ({ now, before }, name) => (now[name] ?? 0) - (before[name] ?? 0);

/** Interpolates within a bucket, and gives the last bound for anything slower, as Prometheus does. */
function p99Ms(spans) {
  const rank = 0.99 * sum(spans, (span) => grown(span, "commits"));
  if (rank === 0) {
    return undefined;
  }
  const names = new Set(spans.flatMap(({ now }) => Object.keys(now)).filter((name) => name.startsWith(BUCKET)));
  const buckets = [...names]
    .map((name) => ({ ms: Number(name.slice(BUCKET.length)), within: sum(spans, (span) => grown(span, name)) }))
    .sort((one, other) => one.ms - other.ms);
  let below = { ms: 0, within: 0 };
  for (const bucket of buckets) {
    if (bucket.within >= rank) {
      return below.ms + ((bucket.ms - below.ms) * (rank - below.within)) / (bucket.within - below.within);
    }
    below = bucket;
  }
  return below.ms;
}
