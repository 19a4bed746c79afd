// Elements. Names and labels reach the page only as text nodes.

import { legible } from "./format.js";

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const e = Object.assign(document.createElement(tag), properties);
  e.append(...children.map((child) => (typeof child === "string" ? legible(child) : child)));
  return e;
}

// control returns a button that keeps the focus, by its key, when its parent is filled anew.
export const control = (key, text, onclick, properties) => element("button", { type: "button", name: key, onclick, ...properties }, text);

// fill replaces an element's children unless they would be the same, which spares selections and screen readers.
export function fill(parent, children) {
  if (children.length === parent.children.length && children.every((child, i) => child.isEqualNode(parent.children[i]))) return;
  const focused = parent.contains(document.activeElement) && document.activeElement;
  parent.replaceChildren(...children);
  if (!focused || focused === parent) return;
  const heir = [...parent.querySelectorAll("button")].find((button) => button.name === focused.name);
  (heir ?? Object.assign(parent.closest("section"), { tabIndex: -1 })).focus({ preventScroll: true });
}

// table fills a table, or hides it if it has no rows. Its first few columns are text, and the rest numbers.
export function table(id, heads, rows, textColumns) {
  fill(byId(id), tableParts(heads, rows, textColumns));
  byId(id).parentElement.hidden = rows.length === 0;
}

export function tableParts(heads, rows, textColumns = 1) {
  const kind = (cell, i) => (i < textColumns ? "text" : String(cell).includes(" to ") ? "bracket" : "");
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell, i) => element(tag, { className: kind(cell, i) }, cell)));
  return [element("thead", {}, row("th", heads)), element("tbody", {}, ...rows.map((cells) => row("td", cells)))];
}

// holdLayout keeps each part of the page from shrinking while it awaits new figures, so that the page stays where its reader is.
export function holdLayout(hold) {
  const parts = [...document.querySelectorAll("main > *")];
  const heights = parts.map((part) => (hold ? `${part.getBoundingClientRect().height}px` : ""));
  parts.forEach((part, i) => (part.style.minHeight = heights[i]));
}

export function say(target, text) {
  if (target.textContent !== legible(text)) target.textContent = legible(text);
}
