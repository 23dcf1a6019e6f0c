export const $ = (id) => document.getElementById(id);

// el("div.a.b", ...children) makes an element. Strings become text, never
// markup, since labels come from strangers. False children are left out.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  node.append(...children.filter(Boolean));
  return node;
}
