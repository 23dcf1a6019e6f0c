// Judges stores and shards, and keeps the verdict in the page's header.
/** @import { Cluster, Replica, Reply, Store } from "./types.js" */
import { api, messageOf, NoTenant } from "./api.js";
import { $, patch } from "./dom.js";
import { count, plural } from "./format.js";

// Seconds. A healthy replica's safe time trails the clock by a few at most.
const lagging = 10;

/** @param {Replica} r */
const isBehind = (r) => !r.serving || (r.lagSeconds ?? 0) > lagging || Boolean(r.problem || r.stalled);

/** @param {Store} store */
export const storeState = ({ reachable, replicas }) => (!reachable ? "unreachable" : replicas.some(isBehind) ? "behind" : "serving");

/** @param {Store} store @param {Replica} r */
export const replicaState = ({ reachable }, r) => (!reachable ? "unreachable" : isBehind(r) ? "behind" : r.leader ? "leads" : "follows");

/**
 * Returns the shards of which no replica serves, and the others that have no leader.
 * @param {Cluster} cluster
 */
export function shardsInTrouble({ stores }) {
  const replicas = stores.flatMap((s) => s.replicas);
  const shardsOf = (/** @type {Replica[]} */ some) => new Set(some.map((r) => r.shard));
  const all = [...shardsOf(replicas)].sort((a, b) => a - b);
  const served = shardsOf(replicas.filter((r) => r.serving));
  const led = shardsOf(replicas.filter((r) => r.leader));
  return { lost: all.filter((shard) => !served.has(shard)), leaderless: all.filter((shard) => served.has(shard) && !led.has(shard)) };
}

/** @param {Cluster} cluster @returns {[string, string]} a class and a text */
function verdict(cluster) {
  const { lost, leaderless } = shardsInTrouble(cluster);
  const stores = plural(cluster.stores.length, "store");
  const ailing = cluster.stores.filter((s) => storeState(s) !== "serving").length;
  if (lost.length) return ["bad", `${plural(lost.length, "shard")} without a replica`];
  if (leaderless.length) return ["bad", `${plural(leaderless.length, "shard")} without a leader`];
  if (ailing) return ["warning", `${count(ailing)} of ${stores} down or behind; every shard answers`];
  return ["serving", `${stores}, ${plural(cluster.shards, "shard")}`];
}

/** @param {string} tone @param {string} text */
function show(tone, text) {
  $("health").className = `pill ${tone}`;
  patch($("health"), text);
}

export async function watchHealth() {
  if (!document.hidden) {
    try {
      /** @type {Reply<Cluster>} */
      const { data } = await api("status/cluster", { signal: AbortSignal.timeout(5000) });
      show(...verdict(data));
    } catch (error) {
      if (error instanceof NoTenant) show("warning", "Name a tenant");
      else show("bad", messageOf(error));
    }
  }
  setTimeout(watchHealth, 2000);
}
