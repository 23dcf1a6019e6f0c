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

// table shows the first rows, and is false if there are none.
export function table(heads, rows, shown = 20) {
  const line = (tag, cells) => el("tr", ...cells.map((cell) => el(tag, cell)));
  const more = rows.length > shown && el("caption", `and ${rows.length - shown} more`);
  return rows.length > 0 && el("table.list", more, line("th", heads), ...rows.slice(0, shown).map((row) => line("td", row)));
}

export function queryLink(text, query) {
  const a = el("a", text);
  a.href = `?${new URLSearchParams({ "g0.expr": query })}`;
  return a;
}
