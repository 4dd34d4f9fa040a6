import { get } from "./api.js";
import { CommitHistory } from "./commit-history.js";
import { h } from "./dom.js";
import { bytes, count, duration, rate } from "./format.js";
import { live } from "./loading.js";
import { plot } from "./plot.js";
import { badge, card, column, figures, grid, heading, numeric, problem } from "./widgets.js";

const SILENT_AFTER_SECONDS = 3;
const TROUBLES = {
  "store.disk.full": "disk full",
  "disk.flush.stuck": "flush stuck",
  "store.disk.failing": "disk failing",
  "cluster.node.slow": "slow",
  "transport.links.cut": "link cut",
  "store.recovering": "store catching up",
  "replication.groups.waiting": "replicas waiting",
  "store.copies.wanted": "lacks copies",
};
const CHORES = {
  Expiry: ["tidy"],
  Collection: ["collect"],
  "Orphan sweep": ["sweep"],
  Compaction: ["compact", "compact_crowded"],
};

const commits = new CommitHistory();
const answers = (node) => node.reachable && node["silent-seconds"] <= SILENT_AFTER_SECONDS;
const hasBucket = (node) => "store.bucket.bytes" in node.figures;

export function clusterPage(_, signal) {
  const view = live(2000, signal, async () => {
    const { nodes, root, shards, settled, stopped } = await get("/admin/v1/cluster");
    commits.add(nodes, Date.now());
    const share = (items, test) => `${items.filter(test).length} of ${items.length}`;
    return [
      stopped.map((message) => problem({ message })),
      figures({
        "Nodes answering": share(nodes, answers),
        "Healthy shards": share(shards, (shard) => shard.healthy),
        "Greatest lag": count(Math.max(...shards.map(lag))),
        Placement: settled ? "settled" : "changing",
        "Last backup": lastBackup(nodes),
        ...bucketBacklog(nodes),
      }),
      h(
        "div.halves",
        plot("Commit requests a second", commits.points, "rate", rate),
        plot("Their p99, estimated at the nodes", commits.points, "p99Ms", duration),
      ),
      card("Nodes", nodeGrid(nodes, shards)),
      h(
        "div.with-side",
        card("Shards", h("div.shards", [root, ...shards].map(shardTile))),
        card("Backlogs", backlogGrid(nodes)),
      ),
    ];
  });
  return [heading("Cluster", `As ${location.host} sees it.`), view];
}

function lastBackup(nodes) {
  const seconds = Math.min(...nodes.map((node) => node.figures["tallyhouse.backup.age"] ?? Infinity));
  return seconds === Infinity ? "none" : `${duration(1000 * seconds)} ago`;
}

function bucketBacklog(nodes) {
  const seconds = Math.max(...nodes.map((node) => node.figures["store.bucket.backlog.age.seconds"] ?? 0));
  return nodes.some(hasBucket) ? { "Bucket backlog": seconds > 0 ? duration(1000 * seconds) : "none" } : {};
}

function nodeGrid(nodes, shards) {
  const figure = (title, name, format) => numeric(title, (node) => format(node.figures[name]));
  const columns = [
    column("Node", (node) => h("strong", node.id)),
    column("State", nodeState),
    column("Address", (node) => [node.url, node.zone && badge(node.zone)]),
    numeric("Leads", (node) => shards.filter((shard) => shard.leader === node.id).length),
    numeric("Shards", (node) => shards.filter((shard) => shard.replicas.includes(node.id)).length),
    figure("Objects", "store.objects", count),
    figure("Uncopied", "store.copies.wanted", count),
    figure("Stored", "store.object.bytes", bytes),
    ...(nodes.some(hasBucket)
      ? [figure("To move", "store.bucket.backlog.bytes", bytes), figure("In bucket", "store.bucket.bytes", bytes)]
      : []),
    figure("Free", "disk.free.bytes", bytes),
    numeric("Queries", (node) => node.queries),
  ];
  return grid(columns, nodes);
}

function nodeState(node) {
  if (!answers(node)) {
    return badge(`silent for ${duration(node["silent-seconds"] * 1000)}`, "bad");
  }
  if (Object.keys(node.figures).length === 0) {
    return badge("starting or stopping", "warn");
  }
  const troubles = Object.entries(TROUBLES).filter(([figure]) => node.figures[figure] > 0);
  return [badge(node.state, node.state === "active" ? "good" : "warn"), troubles.map(([, text]) => badge(text, "bad"))];
}

function lag(shard) {
  return Math.max(0, ...Object.values(shard["lag-entries"]));
}

function shardTile(shard) {
  const [state, tone] = shard.healthy ? ["healthy", "good"] : shard.leader ? ["degraded", "warn"] : ["down", "bad"];
  const title = [
    `${state}, on ${shard.replicas.join(", ")}`,
    `${count(shard["commands-per-second"])} commands a second, lag ${count(lag(shard))}`,
    ...(shard.out.length > 0 ? [`${shard.out.join(", ")} out until caught up`] : []),
    ...(shard["moving-to"].length > 0 ? [`moving to ${shard["moving-to"].join(", ")}`] : []),
  ].join("\n");
  return h(`div.${tone}`, { title }, h("strong", shard.id || "root"), h("small", shard.healthy ? shard.leader : state));
}

function backlogGrid(nodes) {
  const values = (figure, chores) =>
    nodes.flatMap((node) => chores.map((chore) => node.figures[`tallyhouse.backlog.${figure}.${chore}`] ?? 0));
  const columns = [
    column("Work", ([name]) => name),
    numeric("Tables", ([, chores]) => count(values("tables", chores).reduce((total, tables) => total + tables))),
    numeric("Oldest", ([, chores]) => duration(1000 * Math.max(...values("age", chores)) || null)),
  ];
  return grid(columns, Object.entries(CHORES));
}
