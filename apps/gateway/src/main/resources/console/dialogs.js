import { h, show } from "./dom.js";
import { button, problem } from "./widgets.js";

/** A form that shows why `submit` failed, if it does, and cannot be sent twice at once. */
export function form(fields, actionLabel, submit, ...otherButtons) {
  const failure = h("div");
  const action = h("button.primary", { type: "submit" }, actionLabel);
  const onsubmit = async (event) => {
    event.preventDefault();
    action.disabled = true;
    show(failure);
    await submit(Object.fromEntries(new FormData(event.target))).catch((error) => show(failure, problem(error)));
    action.disabled = false;
  };
  return h("form", { onsubmit }, fields, failure, h("div.actions", otherButtons, action));
}

export function ask(title, fields, actionLabel, submit) {
  dialog(title, (close) => form(fields, actionLabel, (values) => submit(values).then(close), button("Cancel", close)));
}

export function tell(title, content) {
  dialog(title, (close) => h("form", content, h("div.actions", button("Done", close, "primary"))));
}

export async function dialogsClosed() {
  const open = document.querySelector("dialog[open]");
  if (open) {
    await new Promise((resolve) => open.addEventListener("close", resolve));
    await dialogsClosed();
  }
}

function dialog(title, body) {
  const element = h("dialog", { "aria-label": title, onclose: () => element.remove() });
  const close = () => element.close();
  document.body.append(show(element, h("h2", title), body(close)));
  element.showModal();
}
