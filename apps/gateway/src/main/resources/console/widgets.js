import { address, h } from "./dom.js";

export const problem = (error) => h("p.problem", { role: "alert" }, error.message);
export const empty = (text) => h("p.empty", text);
export const link = (text, page, parameters) => h("a", { href: address(page, parameters) }, text);
export const code = (text) => h("code", text);

/** @param tone good, warn, bad, or nothing for a neutral one */
export const badge = (text, tone = "") => h(`span.badge.${tone}`, text);

export function heading(title, subtitle, ...actions) {
  return h("header.heading", h("div", h("h1", title), h("p", subtitle)), h("div.actions", actions));
}

export function card(title, body, ...actions) {
  return h("section.card", h("header", h("h2", title), h("div.actions", actions)), body);
}

export function figures(valuesByLabel) {
  const figure = ([label, value]) => h("div", h("dt", label), h("dd", value));
  return h("dl.figures", Object.entries(valuesByLabel).map(figure));
}

export const column = (title, cell) => ({ title, cell, kind: "" });
export const numeric = (title, cell) => ({ title, cell, kind: "numeric" });

export function grid(columns, items, whenEmpty = "Nothing here.") {
  if (items.length === 0) {
    return empty(whenEmpty);
  }
  const titles = columns.map(({ title, kind }) => h(`th.${kind}`, { scope: "col" }, title));
  const cells = (item) => columns.map(({ cell, kind }) => h(`td.${kind}`, cell(item)));
  const rows = items.map((item) => h("tr", cells(item)));
  return h("div.grid", h("table", h("thead", h("tr", titles)), h("tbody", rows)));
}

export function button(label, onclick, kind = "") {
  return h(`button.${kind}`, { type: "button", onclick }, label);
}

export const field = (label, control) => h("label.field", h("span", label), control);

export function searchBox(label, value, onSearch) {
  let timer;
  const oninput = ({ target }) => {
    clearTimeout(timer);
    timer = setTimeout(() => onSearch(target.value), 150);
  };
  return h("input", { type: "search", placeholder: label, "aria-label": label, spellcheck: "false", value, oninput });
}
