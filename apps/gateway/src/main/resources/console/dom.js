/** Builds an element. A string child becomes a text node, so no name or value is ever read as markup. */
export function h(tagAndClasses, ...parts) {
  const [tag, ...classes] = tagAndClasses.split(".");
  return filled(document.createElement(tag), classes, parts);
}

export function svg(tagAndClasses, ...parts) {
  const [tag, ...classes] = tagAndClasses.split(".");
  return filled(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, parts);
}

function filled(element, classes, parts) {
  element.classList.add(...classes.filter(Boolean));
  if (parts[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(parts.shift())) {
      if (name.startsWith("on")) {
        element.addEventListener(name.slice(2), value);
      } else if (isShown(value)) {
        element.setAttribute(name, value);
      }
    }
  }
  return show(element, parts);
}

/** Replaces an element's content, leaving out what is null, undefined or false. */
export function show(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isShown));
  return element;
}

function isShown(part) {
  return part !== null && part !== undefined && part !== false;
}

/** The address of a page of the console. */
export function address(page, parameters = {}) {
  const query = queryOf(parameters);
  return `#${page}${query && `?${query}`}`;
}

export function queryOf(parameters) {
  return String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => isShown(value))));
}
