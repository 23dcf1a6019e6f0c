// The map: a column for each zone, a tile for each store, a square for each replica.
import { api } from "./api.js";
import { $, el } from "./dom.js";
import { count, plural } from "./format.js";

// Seconds. A healthy replica's safe time trails the clock by a few at most.
const lagging = 10;

export async function watchCluster() {
  if (!document.hidden) {
    try {
      draw((await api("status/cluster", { signal: AbortSignal.timeout(5000) })).data);
    } catch {
      setHealth("lost", "The query node does not answer");
      $("map").classList.add("stale");
    }
  }
  setTimeout(watchCluster, 1000);
}

function setHealth(state, text) {
  $("health").className = `pill ${state}`;
  $("health").textContent = text;
}

function draw({ cluster, node, shards, stores }) {
  const replicas = stores.flatMap((s) => s.replicas);
  const lost = shards - new Set(replicas.filter((r) => r.serving).map((r) => r.shard)).size;
  const ailing = stores.filter((s) => !s.reachable || s.replicas.some(isBehind)).length;
  if (lost) setHealth("lost", `${plural(lost, "shard")} without a replica`);
  else if (ailing) setHealth("behind", `${count(ailing)} of ${plural(stores.length, "store")} down or behind; every shard answers`);
  else setHealth("well", `${plural(stores.length, "store")}, ${plural(shards, "shard")}`);

  $("seen").textContent = `${cluster}, as ${node} sees it`;
  $("map").className = stores.length > 30 ? "dense" : "";
  const zones = [...new Set(stores.map((s) => s.zone))].sort();
  $("map").replaceChildren(...zones.map((zone) => el("div.zone", el("h3", `zone ${zone}`), ...stores.filter((s) => s.zone === zone).map(tile))));
}

const isBehind = (replica) => !replica.serving || replica.lagSeconds > lagging;

function tile({ name, reachable, replicas }) {
  const lags = replicas.flatMap((r) => r.lagSeconds ?? []);
  const lag = lags.length ? `lag ${Math.max(...lags).toFixed(1)} s` : "not heard from";
  const state = !reachable ? "lost" : replicas.some(isBehind) ? "behind" : "well";
  const squares = replicas.map((r) => el(`i.${!reachable ? "lost" : isBehind(r) ? "behind" : r.leader ? "leads" : "follows"}`, String(r.shard)));
  const node = el(`div.store.${state}`, el("b", name), el("span", ...squares), el("small", reachable ? lag : `unreachable, ${lag}`));
  node.dataset.name = name;
  node.title = [`${name}: ${node.lastChild.textContent}`, ...replicas.map((r) => `shard ${r.shard}${r.problem ? `: ${r.problem}` : ""}`)].join("\n");
  return node;
}
