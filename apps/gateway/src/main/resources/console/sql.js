import { call, get, isUnsettled, path, tenantPath } from "./api.js";
import { address, h, show } from "./dom.js";
import { sqlEditor } from "./editor.js";
import { time } from "./format.js";
import { listing, slot } from "./loading.js";
import { followedQueries } from "./queries.js";
import { queryView } from "./query.js";
import { button, card, column, empty, heading, problem } from "./widgets.js";

const DOUBLE_PRESS_MS = 500;
const BEGINS = /^(\s|--.*\n|\/\*([^*]|\*(?!\/))*\*\/)*(BEGIN|START\s+TRANSACTION)\b/i;

const routeOf = (id) => tenantPath(path`/queries/${id}`);
/** Where the tab keeps the id of a statement until it has seen it end. */
const runningKey = (sql) => `running ${sql}`;

/** An address can fill the editor with a SELECT or show a query, but never runs one. */
export function sqlPage({ namespace, table, query }, signal) {
  const editor = sqlEditor({
    onChange: () => nameShownStatement(),
    onEdit: () => {
      setAddress();
      retry?.remove();
      lastPress = undefined;
    },
    onRun: () => runButton.click(),
  });
  const outcome = slot(async () => empty("Results appear here."));
  const recent = slot();
  let retry;
  let lastPress;
  let latest;
  let nameShownStatement = () => {};

  // A reload shows the query in the address, which must not pass for the result of a text that was typed or sent later.
  const setAddress = (id) => {
    const wanted = address("sql", { query: id });
    if (!signal.aborted && location.hash !== wanted) {
      history.replaceState(history.state, "", wanted);
    }
  };
  const follow = ({ "query-id": id, sql }) => {
    const key = runningKey(sql);
    sessionStorage.setItem(key, sessionStorage.getItem(key) ?? id);
    setAddress(id);
    const label = h("div");
    nameShownStatement = () =>
      show(
        label,
        sql !== editor.text() &&
          h("header", "This is the result of", h("code.one-line", sql ?? "(private or expired)")),
      );
    nameShownStatement();
    const view = queryView(routeOf(id), () => {
      if (sessionStorage.getItem(key) === id) {
        sessionStorage.removeItem(key);
      }
      listRecent();
    });
    return [label, view];
  };
  const reopen = async (id) => {
    latest = id;
    const opened = await get(routeOf(id));
    if (latest !== id || signal.aborted) {
      return null;
    }
    if (opened.sql) {
      editor.offer(opened.sql);
    }
    return follow(opened);
  };
  const listRecent = () => {
    const open = column("", (each) => button("Open", () => outcome.load(() => reopen(each["query-id"]))));
    const render = (reply) => followedQueries(reply.queries, (each) => get(routeOf(each["query-id"])), open);
    recent.load(async () => listing((page) => get(tenantPath("/queries"), { ...page, pageSize: 10 }), render));
  };
  const submit = async (sql) => {
    if (BEGINS.test(sql)) {
      const message =
        "There are no transactions here: each statement commits by itself. Use the PostgreSQL port for one.";
      return h("div.failed", problem({ message }));
    }
    const onScreen = editor.text();
    // The key outlasts a reload, since running an INSERT twice does harm, and the page says when it shows the earlier run.
    const request = ["POST", tenantPath("/queries"), { body: { sql }, keys: sessionStorage }];
    try {
      const running = await stillRunning(sql);
      const isEarlier = running !== undefined || isUnsettled(...request);
      const started = running ?? (await call(...request));
      editor.submitted(sql);
      listRecent();
      return [isEarlier && earlierRun(started), follow({ ...started, sql })];
    } catch (error) {
      lastPress = undefined;
      retry = button("Try again", () => run(sql));
      return h("div.failed", problem(error), editor.text() === onScreen && retry);
    }
  };
  const run = async (sql) => {
    const isDoublePress = lastPress?.sql === sql && performance.now() - lastPress.atMs < DOUBLE_PRESS_MS;
    if (runButton.disabled || isDoublePress) {
      return;
    }
    lastPress = { sql, atMs: performance.now() };
    latest = undefined;
    setAddress();
    runButton.disabled = true;
    await outcome.load(() => submit(sql));
    runButton.disabled = false;
  };
  const runButton = button("Run", () => run(editor.chosenText()), "primary");

  if (table) {
    editor.offerSelect(namespace ?? "", table);
  }
  if (query) {
    outcome.load(() => reopen(query));
  }
  listRecent();
  const hint = "Ctrl+Enter runs the statement, or the selected text";
  return [
    heading("SQL", "One statement at a time. It goes on running if you leave."),
    h("section.card.editor", editor.parts, h("footer", hint, runButton)),
    h("section.card.outcome", outcome),
    card("Recent queries", recent),
  ];
}

/** The query with this text that the tab has shown, if it has not ended. */
async function stillRunning(sql) {
  const id = sessionStorage.getItem(runningKey(sql));
  const open = id === null ? [] : (await get(tenantPath("/queries"), { open: true })).queries;
  const running = open.find((query) => query["query-id"] === id);
  if (!running) {
    sessionStorage.removeItem(runningKey(sql));
  }
  return running;
}

function earlierRun(query) {
  const when = time(query["submitted-at-ms"]);
  return h("header", `You had already sent this statement, so Run did not start another. This is the run of ${when}.`);
}
