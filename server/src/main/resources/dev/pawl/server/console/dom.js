// Builds elements. A string is always added as a text node, and never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const latestLoads = new WeakMap();

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createButton(label, onClick, className = "") {
  const button = createElement("button", { type: "button", class: className }, label);
  button.addEventListener("click", onClick);
  return button;
}

/** Each column has a `title`, a function `render` from a row to its cell, and maybe a `style`. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p", { class: "empty" }, emptyText);
  }
  const headings = columns.map(({ title, style = "" }) =>
    createElement("th", { scope: "col", class: style }, title),
  );
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      ...columns.map(({ title, render, style = "" }) =>
        createElement("td", { class: style, "data-title": title }, render(row)),
      ),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows.map(createRow)),
  );
}

/** Returns a term and its value, for a description list. */
export function createFact(term, ...value) {
  return createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, ...value));
}

/** Changes an element's text only if it differs, so that screen readers announce it once. */
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** Replaces an element's children, and keeps the keyboard focus on a link that is still there. */
export function replaceContent(element, ...children) {
  const focusedHref = element.contains(document.activeElement) && document.activeElement.href;
  element.replaceChildren(...children);
  [...element.querySelectorAll("a")].find((link) => link.href === focusedHref)?.focus();
}

/** Shows the nodes that `load` returns, or its error. A later load aborts its signal. */
export async function loadContent(element, load) {
  latestLoads.get(element)?.abort();
  const controller = new AbortController();
  latestLoads.set(element, controller);
  element.replaceChildren(createElement("p", { class: "empty" }, "Loading…"));
  const children = await load(controller.signal).catch((error) => [
    createElement("p", { class: "error", role: "alert" }, error.message),
  ]);
  if (!controller.signal.aborted) {
    element.replaceChildren(...children);
  }
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}
