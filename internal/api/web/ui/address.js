// The page's state is its URL. So any view can be shared, and the back button works.
import { tenant } from "./tenant.js";

/** @typedef {Record<string, string | undefined>} Params One that is undefined is left out. */

/** The last part of the path. What comes before it is the prefix of a proxy. */
export const path = () => location.pathname.slice(location.pathname.lastIndexOf("/") + 1);

/** @param {string} name */
export const param = (name) => new URLSearchParams(location.search).get(name) ?? undefined;

/**
 * Returns a relative URL, which keeps the tenant unless params has another.
 * @param {string} to a path
 * @param {Params} [params]
 */
export function address(to, params = {}) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) if (value !== undefined) query.set(name, value);
  if (tenant && !query.has("tenant")) query.set("tenant", tenant);
  return `./${to}${query.size ? "?" : ""}${query}`;
}

/**
 * Returns the current address with some parameters changed. A list goes back to its first page.
 * @param {Params} changes
 */
export const changed = (changes) => address(path(), { ...Object.fromEntries(new URLSearchParams(location.search)), page: undefined, ...changes });

/** @param {string} query @param {Params} [params] */
export const queryAddress = (query, params) => address("query", { "g0.expr": query, ...params });

/**
 * Shows an address without loading the page again.
 * @param {string} href
 * @param {boolean} [replace] whether it takes the place of the current entry of the history
 */
export function go(href, replace = false) {
  if (replace || new URL(href, location.href).href === location.href) history.replaceState({ tenant }, "", href);
  else history.pushState({ tenant }, "", href);
  dispatchEvent(new Event("address"));
}

addEventListener("popstate", () => dispatchEvent(new Event("address")));

addEventListener("click", (event) => {
  const a = event.target instanceof Element && event.target.closest("a");
  if (!a || !a.getAttribute("href")?.startsWith("./") || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  if ((new URLSearchParams(a.search).get("tenant") ?? tenant) !== tenant) return;
  event.preventDefault();
  go(a.href);
  scrollTo(0, 0);
  if (!a.checkVisibility()) document.querySelector("main")?.focus({ preventScroll: true }); // The keyboard goes on from there.
});
