import { get } from "./api.js";
import { address, h } from "./dom.js";
import { bytes, count, literal, time, typeName } from "./format.js";
import { listing, PAGE_SIZE, paged, slot } from "./loading.js";
import { breadcrumbs, tablePath } from "./tables.js";
import { badge, card, code, column, figures, grid, heading, link, numeric } from "./widgets.js";

const TABS = new Map([
  ["Schema", schema],
  ["Snapshots", snapshots],
  ["Files", files],
  ["Statistics", statistics],
  ["Pins", pins],
]);

export function tablePage({ namespace, table, tab, snapshot }) {
  const current = TABS.has(tab) ? tab : "Schema";
  const tabLink = (name) =>
    h(
      "a",
      { href: address("tables", { namespace, table, tab: name }), "aria-current": name === current && "page" },
      name,
    );
  const body = async () => {
    const head = await get(`${tablePath(namespace, table)}/head`);
    // With the UUID, a table that has since taken the name is an error rather than a mixture of the two.
    const read = (route, query) =>
      get(`${tablePath(namespace, table)}/${route}`, { ...query, "table-uuid": head["table-uuid"] });
    const snapshotLink = (id) => link(String(id), "tables", { namespace, table, tab: "Files", snapshot: id });
    const totals = figures({
      Rows: count(head["total-records"]),
      Size: bytes(head["total-files-size"]),
      "Data files": count(head["total-data-files"]),
      "Delete files": count(head["total-delete-files"]),
      Snapshot: String(head["snapshot-id"]),
    });
    const content = TABS.get(current)({ head, read, snapshot, snapshotLink });
    return h("div.stack", totals, h("nav.tabs", [...TABS.keys()].map(tabLink)), content);
  };
  const query = h("a.button.primary", { href: address("sql", { namespace, table }) }, "Query");
  return [heading(table, breadcrumbs(namespace), query), slot(body)];
}

function schema({ head }) {
  const partitioning = (field) =>
    head["partition-spec"].fields.filter((part) => part["source-id"] === field.id).map((part) => badge(part.transform));
  const columns = [
    column("Name", (field) => field.name),
    column("Type", (field) => code(typeName(field.type))),
    column("Nulls", (field) => (field.required ? "not allowed" : "allowed")),
    column("Partition", partitioning),
    column("Comment", (field) => field.doc),
    numeric("Id", (field) => field.id),
  ];
  return card("Columns", grid(columns, head.schema.fields), h("code.muted", head.location));
}

/** Newest first. Ids count up by one between the gaps that rebuilds leave, so a page is a range of them. */
function snapshots({ head, read, snapshotLink }) {
  const summary = (title, name) => numeric(title, (snapshot) => count(snapshot.summary[name]));
  const columns = [
    column("Id", (snapshot) => snapshotLink(snapshot["snapshot-id"])),
    column("Committed", (snapshot) => time(snapshot["timestamp-ms"])),
    column("Operation", (snapshot) => badge(snapshot.operation)),
    summary("Rows added", "added-records"),
    summary("Rows removed", "deleted-records"),
    summary("Files added", "added-data-files"),
    summary("Files removed", "deleted-data-files"),
    summary("Total rows", "total-records"),
    column("By", ({ actor }) => actor),
  ];
  const page = async (newest = head["snapshot-id"]) => {
    const start = Math.max(0, newest - PAGE_SIZE);
    const gap = head["skipped-snapshot-ids"]?.find(([first, last]) => first <= start && start <= last);
    const after = gap ? gap[0] - 1 : start;
    const reply = await read("snapshots", { after, pageSize: PAGE_SIZE });
    const shown = reply.snapshots.filter((snapshot) => snapshot["snapshot-id"] <= newest).reverse();
    return { content: grid(columns, shown, "No snapshots."), next: after >= head["oldest-snapshot-id"] && after };
  };
  return card("Retained snapshots", paged(page));
}

function files({ head, read, snapshot = head["snapshot-id"] }) {
  const columns = [
    column("Path", (file) => code(file["file-path"].replace(`${head.location}/`, ""))),
    column("Content", (file) => badge(file.content)),
    column("Partition", (file) => file.partition.map(literal).join(", ")),
    numeric("Rows", (file) => count(file["record-count"])),
    numeric("Size", (file) => bytes(file["file-size-in-bytes"])),
    numeric("Sequence", (file) => file["data-sequence-number"]),
  ];
  const render = (reply) => grid(columns, [...reply["delete-files"], ...reply["data-files"]], "No files on this page.");
  return card(
    `Files of snapshot ${snapshot}`,
    listing((page) => read("files", { ...page, "snapshot-id": snapshot }), render),
  );
}

function statistics({ read }) {
  const bound = (title, name) => column(title, (each) => name in each && code(literal(each[name])));
  const columns = [
    column("Column", (each) => each.name),
    bound("Lower bound", "lower-bound"),
    bound("Upper bound", "upper-bound"),
    numeric("Nulls", (each) => count(each["null-count"])),
  ];
  return card(
    "Column statistics",
    slot(async () => grid(columns, (await read("statistics")).columns)),
  );
}

function pins({ read, snapshotLink }) {
  const snapshot = column("Snapshot", (each) => snapshotLink(each["snapshot-id"]));
  const pinColumns = [
    column("Id", (pin) => code(pin["pin-id"])),
    column("Kind", (pin) => badge(pin.kind)),
    snapshot,
    column("Ends", (pin) => time(pin["expires-at-ms"])),
  ];
  const pinGrid = (reply) => grid(pinColumns, reply.pins, "No query or engine holds a snapshot.");
  const tagGrid = async () =>
    grid([column("Name", (tag) => tag.name), snapshot], (await read("tags")).tags, "No tags.");
  return h(
    "div.with-side",
    card(
      "Pins and holds",
      listing((page) => read("pins", page), pinGrid),
    ),
    card("Tags", slot(tagGrid)),
  );
}
