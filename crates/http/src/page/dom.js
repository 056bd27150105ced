// Creates and updates elements. Every value enters the page as a text node or an attribute's value,
// never as markup.

export const getElement = (id) => document.getElementById(id);

const isOmitted = (value) => value === null || value === undefined || value === false;

// Arrays among `children` are flattened. Children and attributes that are null, undefined or false
// are omitted.
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (!isOmitted(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => !isOmitted(child)));
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Siblings without an id or a `data-key` correspond by their order within their type.
function indexChildren(parent) {
  const counts = new Map();
  const createEntry = (node) => {
    const name = `${node.nodeName} ${node.id || node.dataset?.key || ""}`;
    counts.set(name, (counts.get(name) ?? 0) + 1);
    return [`${counts.get(name)} ${name}`, node];
  };
  return new Map([...parent.childNodes].map(createEntry));
}

function patchNode(node, target) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== target.data) node.data = target.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    // The user opens and closes a `details` element.
    if (!target.hasAttribute(name) && name !== "open") node.removeAttribute(name);
  }
  for (const { name, value } of target.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  // The attribute is only the default value. Assigning an equal value could move the caret.
  if (node.matches("input") && node.value !== target.value) node.value = target.value;
  patchChildren(node, target);
}

// Makes the children of `parent` equal to those of `target`, and changes only what differs. The text
// selection, the focus and the scroll positions thus outlast a refresh.
export function patchChildren(parent, target) {
  const [oldChildren, newChildren] = [parent, target].map(indexChildren);
  for (const [key, node] of oldChildren) {
    if (!newChildren.has(key)) node.remove();
  }
  let nextSibling = parent.firstChild;
  for (const [key, newChild] of newChildren) {
    const child = oldChildren.get(key) ?? newChild;
    if (child !== newChild && !child.isEqualNode(newChild)) patchNode(child, newChild);
    // A move would clear the selection, so the siblings of a selected child move instead.
    if (child === nextSibling || child.contains(getSelection().anchorNode))
      nextSibling = child.nextSibling;
    else parent.insertBefore(child, nextSibling);
  }
}
