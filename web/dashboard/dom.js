// Builds elements, and updates the page in place. All text enters it as text nodes.

export const getElement = (id) => document.getElementById(id);
export const formatNumber = new Intl.NumberFormat("en").format;

export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createText = (className, ...content) => createElement("span", { class: className }, ...content);

/** `key` identifies the row across refreshes. */
export function createRow(key, ...cells) {
  const createCell = (cell) => createElement("td", {}, typeof cell === "number" ? formatNumber(cell) : cell ?? "–");
  return createElement("tr", { "data-key": key }, ...cells.map(createCell));
}

const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;

function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = expected.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!expected.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) node.setAttribute(name, value);
  updateChildren(node, [...expected.childNodes]);
}

/** Makes `parent` equal to `children` but keeps its nodes, because replacing one loses its focus and a click on it. */
export function updateChildren(parent, children) {
  const unusedNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const nodes = children.map((child, index) => {
    const key = getKey(child, index);
    const node = unusedNodes.get(key);
    if (!unusedNodes.delete(key)) return child;
    updateNode(node, child);
    return node;
  });
  for (const node of unusedNodes.values()) node.remove();
  const focusedElement = document.activeElement;
  let nextNode = parent.firstChild;
  for (const node of nodes) {
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
  if (document.activeElement !== focusedElement) focusedElement.focus({ preventScroll: true });
}
