// A table of any length. Only one page of it is in the document, so 25,000 rows cost little more than 100.
/** @import { Child } from "../dom.js" */
import { changed, param } from "../address.js";
import { el, link, set } from "../dom.js";
import { count } from "../format.js";

/**
 * @template T
 * @typedef {object} Column
 * @property {string} head
 * @property {"text" | "wide" | "word" | "number"} kind A wide column takes the spare room. Words and numbers never wrap
 * @property {(item: T) => Child | Child[]} cell
 * @property {(item: T) => string | number} [key] to sort by
 */

const pageRows = 100;
export const byName = new Intl.Collator("en", { numeric: true }).compare;

/**
 * Returns the address's page of some items, and links to the other pages.
 * @template T
 * @param {T[]} items
 * @returns {[T[], HTMLElement | false]}
 */
export function paged(items) {
  const last = Math.ceil(items.length / pageRows);
  const page = Math.max(1, Math.min(last, Math.floor(Number(param("page"))) || 1));
  const from = (page - 1) * pageRows;
  const shown = items.slice(from, from + pageRows);
  /** @param {string} text @param {number} to */
  const turn = (text, to) => (to < 1 || to > last || to === page ? el("span", text) : set(link(changed({ page: String(to) }), text), { class: text.toLowerCase() }));
  const pager = last > 1 && el("nav.pager", turn("First", 1), turn("Previous", page - 1),
    el("b", `${count(from + 1)}–${count(from + shown.length)} of ${count(items.length)}`), turn("Next", page + 1), turn("Last", last));
  return [shown, pager && set(pager, { "aria-label": "Pages" })];
}

/** @param {string} text what to say if no search or state is to blame */
export const nothing = (text) => el("p.empty", param("search") || param("state") ? "Nothing matches." : text);

/**
 * @template T
 * @param {T[]} items in the order that they have until the user picks another
 * @param {(Column<T> | false)[]} wanted
 * @param {string} ifEmpty
 */
export function table(items, wanted, ifEmpty) {
  if (!items.length) return nothing(ifEmpty);
  const columns = wanted.filter((column) => column !== false);
  const [shown, pager] = paged(sorted(items, columns));
  const rows = shown.map((item) => el("tr", ...columns.map(({ head, kind, cell }) => set(el(`td.${kind}`, el("div", ...[cell(item)].flat())), { "data-head": head }))));
  return el("div", pager, el("div.sideways", el("table.list", el("thead", el("tr", ...columns.map(heading))), el("tbody", ...rows))), pager && pager.cloneNode(true));
}

/** Returns 1 if the address sorts upwards by a column, -1 if downwards, and else 0. @param {string} head */
const direction = (head) => (param("sort") === head ? 1 : param("sort") === `-${head}` ? -1 : 0);

/** @template T @param {T[]} items @param {Column<T>[]} columns */
function sorted(items, columns) {
  const { head = "", key } = columns.find((column) => direction(column.head)) ?? {};
  if (!key) return items;
  const sign = direction(head);
  return items.map((item) => ({ item, by: key(item) }))
    .sort(({ by: a }, { by: b }) => sign * (typeof a === "number" && typeof b === "number" ? a - b : byName(String(a), String(b))))
    .map(({ item }) => item);
}

/** @template T @param {Column<T>} column */
function heading({ head, kind, key }) {
  if (!key) return el(`th.${kind}`, head);
  const sign = direction(head);
  const downwards = sign ? sign > 0 : kind === "number";
  return set(el(`th.${kind}`, link(changed({ sort: downwards ? `-${head}` : head }), head)), { "aria-sort": sign !== 0 && (sign > 0 ? "ascending" : "descending") });
}
