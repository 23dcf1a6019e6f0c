// The plan is a tree whose data flows from left to right. A stage that brings
// data from the shards shows what its fragments cost in this run.
import { el } from "./dom.js";
import { bytes, count, duration, plural } from "./format.js";

const exchanges = ["merge", "gather", "broadcast", "shuffle"];

export function drawPlan(parent, plan, { timings, fanout }) {
  const branch = (stage) => el("div.branch", stage.inputs && el("div.inputs", ...stage.inputs.map(branch)), card(stage, fanout, timings.evalTotalTime));
  const answer = el("div.stage.root", el("h3", "answer"), el("div.figure", duration(timings.evalTotalTime)));
  parent.replaceChildren(el("div.branch", el("div.inputs", branch(plan)), answer));
}

function card(stage, stats, total) {
  const place = exchanges.includes(stage.op) ? "exchange" : stage.where;
  const title = el("h3", stage.op, place === "shards" && el("small", `× ${stats.shards}`));
  const node = el(`div.stage.${place}`, title, el("code", stage.detail));
  // "cached" means that the stage may be; the figures say whether it was.
  const notes = (stage.notes ?? []).filter((note) => note !== "cached");
  if (notes.length) node.append(el("small", notes.join("; ")));
  if (stage.fragment) node.append(...cost(stage, (stats.stages ?? []).filter((run) => run.fragment === stage.fragment), total));
  return node;
}

function cost(stage, runs, total) {
  if (!runs.length) return [el("div.figure.hit", "all from the cache")];
  const sum = (field) => runs.reduce((n, run) => n + run[field], 0);
  const seconds = Math.max(...runs.map((run) => run.seconds)); // They run side by side.
  const share = el("i");
  share.style.width = `${Math.min(100, (100 * seconds) / total)}%`;
  const cached = Math.max(0, stage.steps - sum("steps"));
  return [
    el("div.figure", `${duration(seconds)} · ${bytes(sum("networkBytes"))}`),
    el("div.share", share),
    el("small", `${count(sum("series"))} series · ${plural(sum("hedges"), "hedge")}`),
    el("small", `${plural(sum("steps"), "step")} computed · ${count(cached)} cached`),
  ];
}
