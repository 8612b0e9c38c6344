// Builds elements. A string is always added as a text node, and never parsed as markup.

import { TemporaryError, waitToRepeat } from "./api.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const MAX_EXCERPT_LENGTH = 300;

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

/** Shows the start of a long text, which opens to the whole. */
export function createExcerpt(text) {
  const whole = createElement("code", {}, text);
  if (text.length <= MAX_EXCERPT_LENGTH) {
    return whole;
  }
  const start = createElement("code", {}, `${text.slice(0, MAX_EXCERPT_LENGTH)}…`);
  return createElement("details", { class: "excerpt" }, createElement("summary", {}, start), whole);
}

/** Changes an element's text only if it differs, so that screen readers announce it once. */
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * Replaces an element's children, and keeps the keyboard focus on a link that is still there.
 * It omits the update during a click, which a browser drops if its target is replaced.
 */
export function replaceContent(element, ...children) {
  if (element.matches(":active")) {
    return;
  }
  const focusedHref = element.contains(document.activeElement) && document.activeElement.href;
  element.replaceChildren(...children);
  [...element.querySelectorAll("a")].find((link) => link.href === focusedHref)?.focus();
}

/**
 * Shows the nodes that `load` returns, or its error, and repeats it after a temporary error.
 * With `refreshMillis`, it also does so after a success. A later load aborts its signal.
 */
export async function loadContent(element, load, { refreshMillis, isRetried = true } = {}) {
  latestLoads.get(element)?.abort();
  const controller = new AbortController();
  const { signal } = controller;
  latestLoads.set(element, controller);
  element.replaceChildren(createElement("p", { class: "empty" }, "Loading…"));
  while (!signal.aborted) {
    const { children, error } = await load(signal).then(
      (children) => ({ children }),
      (error) => ({ error }),
    );
    if (signal.aborted) {
      return;
    }
    element.replaceChildren(
      ...(children ?? [createElement("p", { class: "error", role: "alert" }, error.message)]),
    );
    const isRepeated = error ? isRetried && error instanceof TemporaryError : refreshMillis;
    if (!isRepeated) {
      return;
    }
    do {
      await waitToRepeat(refreshMillis);
    } while (!signal.aborted && !element.checkVisibility());
  }
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}
