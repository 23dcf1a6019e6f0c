// The frame around every view but the query's. It loads the view's data, keeps it fresh, and says when that fails.
/** @import { Child } from "../dom.js" */
/** @import { Reply } from "../types.js" */
import "./lists.css";
import { address, changed, go, param } from "../address.js";
import { api, messageOf, NoTenant } from "../api.js";
import { $, el, link, patch, set } from "../dom.js";
import { capital, timeText } from "../format.js";

/**
 * @template T
 * @typedef {object} View
 * @property {string} name
 * @property {string} path the first view of a path needs no name in its address
 * @property {() => string} source a path of the API. Views share their data while it is the same
 * @property {(source: string, options: RequestInit) => Promise<Reply<T>>} [load] in place of one call of the API
 * @property {(data: T) => number} [refreshSeconds] without it, data is loaded again only on request
 * @property {(data: T) => Child[]} draw
 */

/** @typedef {{source: string, stop: AbortController, reply?: Reply<unknown>, loadedAt?: number, error?: string}} Feed */

const [retrySeconds, patienceSeconds, typingPauseSeconds] = [5, 30, 0.15];
const search = /** @type {HTMLInputElement} */ ($("search"));

/** @type {View<any>} */
let view;
/** @type {Feed | undefined} */
let feed;
let typing = 0; // the timer that starts a search

/** @param {View<any>} next @param {View<any>[]} siblings */
export function showView(next, siblings) {
  clearTimeout(typing);
  view = next;
  document.title = `${capital(view.name)} · Fanout`;
  $("frame").hidden = false;
  patch($("views"), ...siblings.map((one) => {
    const isFirst = siblings.find(({ path }) => path === one.path) === one;
    return set(link(address(one.path, isFirst ? {} : { view: one.name }), capital(one.name)), { "aria-current": one === view && "page" });
  }));
  search.placeholder = `Search ${view.name}`;
  search.value = param("search") ?? "";
  if (feed?.source === view.source()) draw(feed);
  else start({ source: view.source() });
}

export function hideView() {
  clearTimeout(typing);
  $("frame").hidden = true;
  feed?.stop.abort();
  feed = undefined;
}

/** @param {Omit<Feed, "stop">} from */
function start(from) {
  feed?.stop.abort();
  feed = { ...from, stop: new AbortController() };
  draw(feed);
  $("loaded").textContent = "Loading…";
  follow(feed);
}

/** @param {Feed} own */
async function follow(own) {
  const { load = api, refreshSeconds } = view;
  const { signal } = own.stop;
  while (!signal.aborted) {
    const impatience = setTimeout(() => signal.aborted || draw({ ...own, error: `The query node has not answered for ${patienceSeconds} s` }), 1000 * patienceSeconds);
    try {
      // What is loaded on request may take as long as the server allows.
      own.reply = await load(own.source, { signal: refreshSeconds ? AbortSignal.any([signal, AbortSignal.timeout(1000 * patienceSeconds)]) : signal });
      own.loadedAt = Date.now() / 1000;
      own.error = undefined;
    } catch (error) {
      own.error = error instanceof NoTenant ? "This cluster has tenants. Name one in the field at the top." : messageOf(error);
    }
    clearTimeout(impatience);
    if (signal.aborted) return;
    draw(own);
    if (!refreshSeconds) return;
    const seconds = own.reply ? refreshSeconds(own.reply.data) : retrySeconds;
    do await new Promise((wake) => setTimeout(wake, 1000 * seconds));
    while (document.hidden && !signal.aborted);
  }
}

/** @param {Feed} shown */
function draw({ reply, loadedAt, error }) {
  patch($("messages"), error && el("p.note.bad", error), ...(reply?.warnings ?? []).map((text) => el("p.note.warning", text)));
  patch($("loaded"), loadedAt !== undefined && `as of ${timeText(loadedAt).slice(11)} UTC`);
  patch($("view"), ...(reply ? view.draw(reply.data) : []));
  $("view").classList.toggle("stale", Boolean(error));
}

$("refresh").onclick = () => feed && start(feed);
search.oninput = () => {
  clearTimeout(typing);
  // A search is one entry of the history, however many keys it took.
  typing = setTimeout(() => go(changed({ search: search.value || undefined }), Boolean(search.value && param("search"))), 1000 * typingPauseSeconds);
};
addEventListener("keydown", (event) => {
  if (event.key !== "/" || !feed || event.target instanceof HTMLInputElement) return;
  event.preventDefault();
  search.focus();
  search.select();
});
