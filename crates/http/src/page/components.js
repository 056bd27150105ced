// The elements that several views share.

import { createElement } from "./dom.js";
import { formatConstant } from "./format.js";
import { formatRoute } from "./route.js";

const COPY_FEEDBACK_MS = 1500;

export const createNote = (...text) => createElement("p", { class: "secondary" }, text);
export const createLabel = (text) => text && createElement("span", { class: "label" }, text);

export const createName = (name) => name && createElement("span", { class: "name" }, name);

export function createState(state, hasConflict = false) {
  const createBadge = (name) =>
    createElement("span", { class: "badge", "data-state": name }, formatConstant(name));
  return createElement(
    "span",
    {},
    createBadge(state),
    hasConflict && [" ", createBadge("conflict")],
  );
}

export const createLink = (route, text, attributes = {}) =>
  createElement("a", { href: formatRoute(route), ...attributes }, text);

export const createSection = (id, heading, ...children) =>
  createElement("section", { id }, createElement("h2", {}, heading), children);

export const createSearchField = (description, query) =>
  createElement("input", {
    id: "search",
    type: "search",
    autocomplete: "off",
    placeholder: description,
    "aria-label": description,
    value: query,
  });

// `links` are pairs of a text and a route, which is null if there is no such page.
export const createPager = (...links) =>
  createElement(
    "nav",
    { class: "pager" },
    links.map(([text, route]) => route && createLink(route, text)),
  );

// The style sheet clips the value, so a selection or the browser's search has all 64 characters.
export const createHash = (hash) =>
  createElement(
    "span",
    { class: "hash" },
    createElement("code", { title: hash }, hash),
    createElement("button", {
      class: "copy",
      title: "Copy",
      "aria-label": `Copy ${hash.slice(0, 12)}`,
    }),
  );

// It copies a selection, because `navigator.clipboard` is absent on plain HTTP outside loopback.
export function copyHash(button) {
  getSelection().selectAllChildren(button.previousSibling);
  if (!document.execCommand("copy")) return;
  button.animate({ "--symbol": ['"✓"', '"✓"'] }, COPY_FEEDBACK_MS);
}

// A column is `{heading, getCell, isNumeric}`. `getKey` identifies an item across refreshes.
export function createTable(columns, items, getKey, emptyText = "None.") {
  if (items.length === 0) return createNote(emptyText);
  const getClass = (column) => column.isNumeric && "numeric";
  const createHeading = (column) =>
    createElement("th", { class: getClass(column) }, column.heading);
  const createRow = (item) => {
    const createCell = (column) =>
      createElement(
        "td",
        { class: getClass(column), "data-heading": column.heading },
        column.getCell(item),
      );
    return createElement("tr", { "data-key": getKey(item) }, columns.map(createCell));
  };
  const head = createElement("thead", {}, createElement("tr", {}, columns.map(createHeading)));
  const table = createElement("table", {}, head, createElement("tbody", {}, items.map(createRow)));
  return createElement("div", { class: "table" }, table);
}

export const defineColumn = (heading, getCell) => ({ heading, getCell });
export const defineNumericColumn = (heading, getCell) => ({ heading, getCell, isNumeric: true });
