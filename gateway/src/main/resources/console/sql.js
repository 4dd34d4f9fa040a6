import { call, get, path, tenantPath } from "./api.js";
import { address, h } from "./dom.js";
import { LEVEL_SEPARATOR } from "./format.js";
import { listing, slot } from "./loading.js";
import { queryColumns } from "./queries.js";
import { queryView } from "./query.js";
import { button, card, column, empty, grid, heading } from "./widgets.js";

const DRAFT = "draft";

/** An address can fill the editor with a SELECT or show a query, but never runs one. */
export function sqlPage({ namespace, table, query }, signal) {
  const editor = h("textarea", {
    "aria-label": "SQL statement",
    placeholder: "SELECT * FROM namespace.table LIMIT 100",
    spellcheck: "false",
    autofocus: true,
    oninput: () => sessionStorage.setItem(DRAFT, editor.value),
    onkeydown: (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && runButton.click(),
  });
  editor.value = table ? selectFrom(namespace, table) : (sessionStorage.getItem(DRAFT) ?? "");
  const outcome = slot(async () => empty("Results appear here."));
  const recent = slot();

  const follow = (id) => {
    if (!signal.aborted) {
      history.replaceState(null, "", address("sql", { query: id }));
    }
    return queryView(tenantPath(path`/queries/${id}`), listRecent);
  };
  const reopen = async (id) => {
    editor.value = (await get(tenantPath(path`/queries/${id}`))).sql ?? "";
    return follow(id);
  };
  const listRecent = () => {
    const open = column("", (each) => button("Open", () => outcome.load(() => reopen(each["query-id"]))));
    const render = (reply) => grid([...queryColumns, open], reply.queries, "No queries yet.");
    recent.load(async () => listing((page) => get(tenantPath("/queries"), { ...page, pageSize: 10 }), render));
  };
  const run = async () => {
    const sql = editor.value.slice(editor.selectionStart, editor.selectionEnd) || editor.value;
    sessionStorage.setItem(DRAFT, editor.value);
    runButton.disabled = true;
    await outcome.load(async () => follow((await call("POST", tenantPath("/queries"), { body: { sql } }))["query-id"]));
    runButton.disabled = false;
  };
  const runButton = button("Run", run, "primary");

  if (query) {
    outcome.load(() => reopen(query));
  }
  listRecent();
  return [
    heading("SQL", "One statement at a time. It goes on running if you leave."),
    h("section.card.editor", editor, h("footer", "Ctrl+Enter runs the statement, or the selected text", runButton)),
    h("section.card.outcome", outcome),
    card("Recent queries", recent),
  ];
}

function selectFrom(namespace = "", table) {
  const quoted = (name) => `"${name.replaceAll('"', '""')}"`;
  return `SELECT *\nFROM ${quoted(namespace.replaceAll(LEVEL_SEPARATOR, "."))}.${quoted(table)}\nLIMIT 100`;
}
