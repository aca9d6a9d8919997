// Element construction. Strings always become text nodes; no module parses markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const isPresent = (value) => value !== null && value !== undefined && value !== false;

const flattenChildren = (children) =>
  children.flat(Infinity).filter((child) => isPresent(child) && child !== "");

function populateElement(element, classNames, attributes, children) {
  if (classNames.length > 0) element.classList.add(...classNames);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.replace(/^on/, ""), value);
    else if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...flattenChildren(children));
  return element;
}

/** `selector` is "tag.class.class". Attributes and children that are null or false are omitted. */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classNames] = selector.split(".");
  return populateElement(document.createElement(tag), classNames, attributes, children);
}

export function createSvgElement(selector, attributes = {}, ...children) {
  const [tag, ...classNames] = selector.split(".");
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), classNames, attributes, children);
}

export function setChildren(parent, ...children) {
  parent.replaceChildren(...flattenChildren(children));
}

/**
 * Like `setChildren`, but retains unchanged nodes, and with them focus, selection and scroll position.
 * A retained element keeps its listeners, so its attributes must identify what they act on.
 */
export function patchChildren(parent, ...children) {
  const nodes = flattenChildren(children).map((child) => (child instanceof Node ? child : new Text(child)));
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (current.cloneNode().isEqualNode(node.cloneNode())) patchChildren(current, ...node.childNodes);
    else current.replaceWith(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}
