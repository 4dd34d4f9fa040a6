import { h, show } from "./dom.js";
import { LEVEL_SEPARATOR } from "./format.js";
import { button } from "./widgets.js";

const DRAFT = "draft";
const UNSAVED = "draft is unsaved";

/** The SQL editor. Its text lasts as long as the tab, and what was typed but never run is not replaced unasked. */
export function sqlEditor({ onChange, onEdit, onRun }) {
  const keep = (isUnsaved) => {
    sessionStorage.setItem(DRAFT, area.value);
    sessionStorage.setItem(UNSAVED, isUnsaved);
    onChange();
  };
  const area = h("textarea", {
    "aria-label": "SQL statement",
    placeholder: "SELECT * FROM namespace.table LIMIT 100",
    spellcheck: "false",
    autofocus: true,
    oninput: () => {
      keep(area.value.trim() !== "");
      onEdit();
    },
    onkeydown: (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && onRun(),
  });
  area.value = sessionStorage.getItem(DRAFT) ?? "";
  const note = h("div");
  const replace = (sql) => {
    area.value = sql;
    keep(false);
    show(note);
  };
  const offer = (sql) => {
    if (sessionStorage.getItem(UNSAVED) === "true" && sql !== area.value) {
      const swap = button("Replace it", () => replace(sql));
      show(note, h("footer", "The editor keeps text that has not been run.", h("code.one-line", sql), swap));
    } else {
      replace(sql);
    }
  };
  return {
    parts: [area, note],
    offer,
    text: () => area.value,
    chosenText: () => area.value.slice(area.selectionStart, area.selectionEnd) || area.value,
    submitted: (sql) => sql === area.value && replace(sql),
    offerSelect(namespace, table) {
      const levels = namespace.split(LEVEL_SEPARATOR);
      if (levels.length > 1 && namespace.includes(".")) {
        show(note, h("footer", "SQL cannot name this table, since a level of its nested namespace has a dot."));
      } else {
        // A name in a query has three parts at most.
        const parts = levels.length > 2 ? [levels.join("."), table] : [...levels, table];
        const name = parts.map((part) => `"${part.replaceAll('"', '""')}"`).join(".");
        offer(`SELECT *\nFROM ${name}\nLIMIT 100`);
      }
    },
  };
}
