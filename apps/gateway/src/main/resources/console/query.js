import { call, get, pause } from "./api.js";
import { h, show } from "./dom.js";
import { bytes, count, literal } from "./format.js";
import { listing } from "./loading.js";
import { elapsed, isOpen, stateBadge } from "./queries.js";
import { button, column, grid, numeric, problem } from "./widgets.js";

const WAIT_MS = 500;
const LONGEST_CELL = 2000;
const NUMERIC_TYPE = /^(int|long|float|double|decimal)/;

/** Follows one query for as long as it is on the screen: its progress, and then its rows or error. */
export function queryView(route, onEnd) {
  const status = h("div.status", { role: "status" });
  const progress = h("progress", { max: 1, "aria-label": "Progress" });
  const body = h("div");
  const cancel = button("Cancel", () => call("DELETE", route).catch((error) => show(body, problem(error))));
  const controls = h("div.actions", progress, cancel);
  const view = h("div", h("header", status, controls), body);
  (async () => {
    let waitMs = 0;
    do {
      try {
        const query = await get(route, { "wait-ms": waitMs });
        show(status, stateBadge(query), facts(query).join(" · "));
        progress.value = query.progress;
        if (!isOpen(query)) {
          controls.remove();
          show(body, query.error ? problem(query.error) : query.result?.pages > 0 && rows(route));
          return onEnd();
        }
      } catch (error) {
        show(status, `Not up to date: ${error.message}`);
        await pause(WAIT_MS);
      }
      waitMs = WAIT_MS;
    } while (view.isConnected);
  })();
  return view;
}

function facts(query) {
  const { result } = query;
  if (!result) {
    return isOpen(query) ? [`${Math.floor(query.progress * 100)}%`, elapsed(query)] : [elapsed(query)];
  }
  const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
  return [
    "rows-changed" in result ? `${counted(result["rows-changed"], "row")} changed` : counted(result.rows, "row"),
    elapsed(query),
    `${bytes(result["bytes-read"])} read from ${counted(result["files-read"], "file")}`,
  ];
}

function rows(route) {
  const described = ({ name, type }, index) =>
    (NUMERIC_TYPE.test(type) ? numeric : column)([name, h("small", type)], (row) => cell(row[index]));
  const render = (reply) => grid(reply.columns.map(described), reply.rows, "No rows.");
  return listing((page) => get(`${route}/rows`, page), render);
}

function cell(value) {
  if (value === null) {
    return h("i.muted", "null");
  }
  const text = literal(value);
  const hidden = text.length - LONGEST_CELL;
  return hidden > 0 ? [text.slice(0, LONGEST_CELL), h("i.muted", ` and ${count(hidden)} more characters`)] : text;
}
