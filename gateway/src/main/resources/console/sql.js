import { call, get, path, tenantPath } from "./api.js";
import { address, h } from "./dom.js";
import { LEVEL_SEPARATOR } from "./format.js";
import { listing, slot } from "./loading.js";
import { queryColumns } from "./queries.js";
import { queryView } from "./query.js";
import { button, card, column, empty, grid, heading, problem } from "./widgets.js";

const DRAFT = "draft";

/** An address can fill the editor with a SELECT or show a query, but never runs one. */
export function sqlPage({ namespace, table, query }, signal) {
  const editor = h("textarea", {
    "aria-label": "SQL statement",
    placeholder: "SELECT * FROM namespace.table LIMIT 100",
    spellcheck: "false",
    autofocus: true,
    oninput: () => {
      sessionStorage.setItem(DRAFT, editor.value);
      retry?.remove();
    },
    onkeydown: (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && runButton.click(),
  });
  editor.value = table ? selectFrom(namespace, table) : (sessionStorage.getItem(DRAFT) ?? "");
  const outcome = slot(async () => empty("Results appear here."));
  const recent = slot();
  let retry;
  let running;

  const follow = ({ "query-id": id, sql }) => {
    const mine = { sql };
    running = mine;
    if (!signal.aborted) {
      history.replaceState(null, "", address("sql", { query: id }));
    }
    return queryView(tenantPath(path`/queries/${id}`), () => {
      running = running === mine ? undefined : running;
      listRecent();
    });
  };
  const reopen = async (id) => {
    running = undefined;
    const opened = await get(tenantPath(path`/queries/${id}`));
    editor.value = opened.sql ?? "";
    return follow(opened);
  };
  const listRecent = () => {
    const open = column("", (each) => button("Open", () => outcome.load(() => reopen(each["query-id"]))));
    const render = (reply) => grid([...queryColumns, open], reply.queries, "No queries yet.");
    recent.load(async () => listing((page) => get(tenantPath("/queries"), { ...page, pageSize: 10 }), render));
  };
  const submit = async (sql) => {
    const onScreen = editor.value;
    try {
      return follow({ ...(await call("POST", tenantPath("/queries"), { body: { sql } })), sql });
    } catch (error) {
      retry = button("Try again", () => run(sql));
      return h("div.failed", problem(error), editor.value === onScreen && retry);
    }
  };
  const run = async (sql) => {
    // Pressing again while the statement is being sent, or still runs, asks for nothing new.
    if (runButton.disabled || sql === running?.sql) {
      return;
    }
    running = undefined;
    sessionStorage.setItem(DRAFT, editor.value);
    runButton.disabled = true;
    await outcome.load(() => submit(sql));
    runButton.disabled = false;
  };
  const chosenText = () => editor.value.slice(editor.selectionStart, editor.selectionEnd) || editor.value;
  const runButton = button("Run", () => run(chosenText()), "primary");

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
