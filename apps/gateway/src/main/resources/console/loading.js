import { pause } from "./api.js";
import { h, show } from "./dom.js";
import { button, problem } from "./widgets.js";

export const PAGE_SIZE = 50;
const LATE_MS = 2000;

/** An element that shows what its latest `load` gives, whichever order the answers come in. */
export function slot(first) {
  const element = h("div.slot");
  let latest;
  element.load = async (render) => {
    const mine = {};
    latest = mine;
    element.ariaBusy = "true";
    const retry = button("Try again", () => element.load(render));
    const content = await render().catch((error) => h("div.failed", problem(error), retry));
    if (latest === mine) {
      show(element, content).ariaBusy = "false";
    }
  };
  if (first) {
    element.load(first);
  }
  return element;
}

/**
 * One page at a time, so that the document stays small however long the listing is.
 *
 * @param page gives `{content, next}` for a position, which is undefined on the first page
 */
export function paged(page) {
  const element = slot();
  const open = (trail) =>
    element.load(async () => {
      const { content, next } = await page(trail.at(-1));
      const step = (label, to) =>
        Object.assign(
          button(label, () => open(to)),
          { disabled: !to },
        );
      const back = step("Previous", trail.length > 0 && trail.slice(0, -1));
      const forward = step("Next", next && [...trail, next]);
      return [
        content,
        (trail.length > 0 || Boolean(next)) && h("footer.pager", `Page ${trail.length + 1}`, back, forward),
      ];
    });
  open([]);
  return element;
}

/** Pages through one of the API's listings. */
export function listing(fetchPage, render) {
  return paged(async (pageToken) => {
    const reply = await fetchPage({ pageSize: PAGE_SIZE, pageToken });
    return { content: await render(reply), next: reply["next-page-token"] };
  });
}

/** Refreshes until the page is left or forbidden, and says so whenever what it shows is out of date. */
export function live(periodMs, signal, render) {
  const notice = h("div.notice", { role: "status" });
  const content = h("div.stack");
  let isForbidden = false;
  const refresh = async () => {
    const late = setTimeout(() => show(notice, "Not up to date: waiting for an answer"), LATE_MS);
    try {
      const fresh = await render();
      const paused = isInUse(content);
      show(notice, paused && "Paused while something in it is selected");
      if (!paused) {
        show(content, fresh);
      }
    } catch (error) {
      isForbidden = error.status === 403 && !error.message.includes("suspended");
      show(notice, `Not up to date: ${error.message}`);
    }
    clearTimeout(late);
  };
  (async () => {
    while (!signal.aborted && !isForbidden) {
      if (!document.hidden) {
        await refresh();
      }
      await pause(periodMs);
    }
  })();
  return h("div.live", notice, content);
}

/** Redrawing would take away the keyboard's place, or the text that is being copied. */
function isInUse(element) {
  const selection = getSelection();
  return element.matches(":has(:focus-visible)") || (!selection.isCollapsed && element.contains(selection.anchorNode));
}
