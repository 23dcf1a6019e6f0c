// Makes and updates elements. Strings always become text and never markup, since labels come from strangers.

/** @typedef {Node | string | false | undefined} Child One that is false or undefined is left out. */

/** @param {string} id of an element of index.html */
export const $ = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {Child[]} children */
const present = (children) => /** @type {(Node | string)[]} */ (children.filter(Boolean));

/**
 * @param {string} spec a tag and its classes, as "div.a.b"
 * @param {...Child} children
 */
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  node.append(...present(children));
  return node;
}

/**
 * Sets the attributes that have a value.
 * @param {HTMLElement} node
 * @param {Record<string, string | false | undefined>} attributes
 */
export function set(node, attributes) {
  for (const [name, value] of Object.entries(attributes)) if (value) node.setAttribute(name, value);
  return node;
}

/** @param {string} href @param {...Child} children */
export const link = (href, ...children) => set(el("a", ...children), { href });

const longName = 24; // characters, about what the narrowest column holds

/**
 * Lets a line break after punctuation, and between the words of a long name in snake_case or CamelCase.
 * @param {string} text
 */
export function breakable(text) {
  const parts = text.split(/(?<=[({,|/ ])/).flatMap((part) => (part.length > longName ? part.split(/(?<=[_:=])|(?<=[a-z])(?=[A-Z])/) : part));
  const fragment = new DocumentFragment();
  for (const part of parts) fragment.append(part, part.endsWith(" ") ? "" : el("wbr"));
  fragment.normalize();
  return fragment;
}

/** @param {string} text a query or a path */
export const code = (text) => el("code", breakable(text));

/**
 * Is replaceChildren for elements without listeners. It keeps the nodes that it can, and so the focus and the selection.
 * @param {Element} parent
 * @param {...Child} children
 */
export function patch(parent, ...children) {
  const wanted = present(children).map((child) => (typeof child === "string" ? new Text(child) : child));
  const old = [...parent.childNodes];
  for (const extra of old.slice(wanted.length)) extra.remove();
  wanted.forEach((next, i) => {
    const node = old[i];
    if (!node) parent.append(next);
    else if (node.isEqualNode(next)) return;
    else if (node instanceof Element && next instanceof Element && node.tagName === next.tagName) {
      for (const name of node.getAttributeNames()) if (!next.hasAttribute(name)) node.removeAttribute(name);
      for (const { name, value } of next.attributes) node.setAttribute(name, value);
      patch(node, ...next.childNodes);
    } else node.replaceWith(next);
  });
}
