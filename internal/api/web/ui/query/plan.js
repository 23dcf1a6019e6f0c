// The plan is a tree whose data flows from left to right. A stage that brings
// data from the shards shows what its fragments cost in this run.
/** @import { Run, Stage, Stats } from "../types.js" */
import { code, el } from "../dom.js";
import { bytes, count, duration, plural } from "../format.js";

/** @typedef {Stats & {ranOthers: boolean}} Shown ranOthers: the stores ran a fragment that is not in the plan, such as one for shared rows. */

const exchanges = ["merge", "gather", "broadcast", "shuffle"];
/** @param {Stage} stage */
const place = (stage) => (exchanges.includes(stage.op) ? "exchange" : stage.where);

/**
 * A plan that is too wide first has its chains stacked, and then is shrunk.
 * @param {HTMLElement} parent
 * @param {Stage} plan
 * @param {Stats} stats
 */
export function drawPlan(parent, plan, stats) {
  const answer = el("div.stage.root", el("h3", "answer"), el("div.figure", duration(stats.timings.evalTotalTime)));
  const planned = new Set(fragmentsOf(plan));
  const ranOthers = (stats.fanout.stages ?? []).some((run) => run.fragments > 0 && !planned.has(run.fragment));
  const shown = { ...stats, ranOthers };
  for (const stacked of [false, true]) {
    parent.replaceChildren(el("div.branch", el("div.inputs", branch(plan, shown, stacked)), answer));
    if (parent.scrollWidth <= parent.clientWidth) return;
  }
  const tree = /** @type {HTMLElement} */ (parent.firstChild);
  tree.style.zoom = String(Math.max(0.7, parent.clientWidth / (parent.scrollWidth + 10)));
}

/** @param {Stage} stage @returns {(string | undefined)[]} */
const fragmentsOf = (stage) => [stage.fragment, ...(stage.inputs ?? []).flatMap(fragmentsOf)];

/**
 * Stacked, a stage shares a card with its only input if both run in one place.
 * @param {Stage} stage
 * @param {Shown} stats
 * @param {boolean} stacked
 * @returns {HTMLElement}
 */
function branch(stage, stats, stacked) {
  const card = el(`div.stage.${place(stage)}`, ...describe(stage, stats));
  while (stacked && stage.inputs?.length === 1 && place(stage.inputs[0]) === place(stage)) {
    stage = stage.inputs[0];
    card.prepend(...describe(stage, stats), el("hr"));
  }
  return el("div.branch", stage.inputs && el("div.inputs", ...stage.inputs.map((input) => branch(input, stats, stacked))), card);
}

/** @param {Stage} stage @param {Shown} stats */
function describe(stage, { timings, fanout, ranOthers }) {
  // "cached" means that the stage may be; the figures say whether it was.
  const notes = (stage.notes ?? []).filter((note) => note !== "cached");
  const runs = (fanout.stages ?? []).filter((run) => run.fragment === stage.fragment);
  const unsent = [el("div.figure.hit", ranOthers ? "from another fragment, or the cache" : "all from the cache")];
  return [
    el("h3", stage.op, place(stage) === "shards" && el("small", `× ${fanout.shards}`)),
    code(stage.inputs?.length === 1 ? stage.detail.replace(/\b_0\b/, "…") : stage.detail),
    ...notes.map((note) => el("small", note)),
    ...(!stage.fragment ? [] : runs.length ? cost(stage, runs, timings.evalTotalTime) : unsent),
  ];
}

/** @param {Stage} stage @param {Run[]} runs @param {number} total seconds */
function cost(stage, runs, total) {
  const sum = (/** @type {"steps" | "series" | "hedges" | "networkBytes"} */ field) => runs.reduce((n, run) => n + run[field], 0);
  const seconds = Math.max(...runs.map((run) => run.seconds)); // They run side by side.
  const share = el("i");
  share.style.width = `${Math.min(100, (100 * seconds) / total)}%`;
  const cached = Math.max(0, stage.steps - sum("steps"));
  const others = [...new Set(runs.flatMap((run) => run.node ?? []))].sort().join(", ");
  const where = !others ? "" : runs.every((run) => run.node) ? ` on ${others}` : ` here and on ${others}`;
  const whose = runs.some((run) => run.joined) ? " for another request" : "";
  return [
    el("div.figure", `${duration(seconds)} · ${bytes(sum("networkBytes"))}`),
    el("div.share", share),
    el("small", `${count(sum("series"))} series · ${plural(sum("hedges"), "hedge")}`),
    el("small", `${plural(sum("steps"), "step")} computed${where}${whose} · ${count(cached)} cached`),
  ];
}
