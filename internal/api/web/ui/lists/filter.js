// Narrows a list by the address's search and state.
import { changed, param } from "../address.js";
import { el, link, set } from "../dom.js";
import { count } from "../format.js";

/** Quotes do not count, so severity=page finds severity="page". @param {string} text */
const plain = (text) => text.toLowerCase().replaceAll('"', "");

/**
 * Returns the items whose text has every word of the search.
 * @template T
 * @param {T[]} items
 * @param {(item: T) => (string | undefined)[]} texts
 */
export function searched(items, texts) {
  const words = plain(param("search") ?? "").split(/\s+/).filter(Boolean);
  if (!words.length) return items;
  return items.filter((item) => {
    const text = plain(texts(item).join(" "));
    return words.every((word) => text.includes(word));
  });
}

/**
 * Returns the items in the chosen state, and a link to each state with its count.
 * @template T
 * @param {T[]} items
 * @param {string[]} states
 * @param {(item: T) => string} stateOf
 * @returns {[T[], HTMLElement | false]}
 */
export function inState(items, states, stateOf) {
  const chosen = param("state");
  const only = (/** @type {string | undefined} */ state) => (state ? items.filter((item) => stateOf(item) === state) : items);
  const choices = [undefined, ...states].map((state) => {
    const n = only(state).length;
    return (n > 0 || !state || state === chosen)
      && set(link(changed({ state }), `${state ?? "all"} `, el("b", count(n))), { class: state, "aria-current": state === chosen && "true" });
  });
  return [only(chosen), items.length > 0 && set(el("nav.states", ...choices), { "aria-label": "States" })];
}

/**
 * Shows which of some parameters narrow the view, each as a link that removes it.
 * @param {...string} names
 */
export function narrowedBy(...names) {
  const links = names.filter((name) => param(name) !== undefined)
    .map((name) => set(link(changed({ [name]: undefined }), `${name} `, el("b", param(name)), " ✕"), { title: "Remove this filter" }));
  return links.length > 0 && set(el("nav.states.filters", ...links), { "aria-label": "Filters" });
}
