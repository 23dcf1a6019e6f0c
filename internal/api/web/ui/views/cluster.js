// The cluster as tables: its replicas and its settings.
/** @import { View } from "../lists/frame.js" */
/** @import { Cluster } from "../types.js" */
import { address, param } from "../address.js";
import { link } from "../dom.js";
import { badge, numberColumn } from "../lists/cells.js";
import { replicaState } from "../health.js";
import { inState, narrowedBy, searched } from "../lists/filter.js";
import { table } from "../lists/table.js";

/** @type {Omit<View<Cluster>, "name" | "draw">} */
export const ofCluster = { path: "cluster", source: () => "status/cluster", refreshSeconds: ({ stores }) => 1 + stores.length / 200 };

/** @param {string} store */
export const storeAddress = (store) => address("cluster", { view: "replicas", store });

/** @param {number} shard */
export const shardLink = (shard) => link(address("cluster", { view: "replicas", shard: String(shard) }), String(shard));

/** @param {number} seconds infinite if unknown */
export const lagText = (seconds) => (Number.isFinite(seconds) ? `${seconds.toFixed(1)} s` : "unknown");

/** @type {View<Cluster>} */
export const replicas = {
  ...ofCluster,
  name: "replicas",
  draw({ stores }) {
    const [onlyStore, onlyShard] = [param("store"), param("shard")];
    const all = stores.flatMap((store) => store.replicas.map((r) => ({ ...r, store, state: replicaState(store, r) })))
      .filter((r) => (!onlyStore || r.store.name === onlyStore) && (!onlyShard || String(r.shard) === onlyShard))
      .sort((a, b) => a.shard - b.shard);
    const found = searched(all, (r) => [r.store.name, `zone=${r.store.zone}`, `shard=${r.shard}`, r.state, r.problem]);
    const [shown, states] = inState(found, ["unreachable", "behind", "leads", "follows"], (r) => r.state);
    return [narrowedBy("store", "shard"), states, table(shown, [
      { head: "state", kind: "word", key: (r) => r.state, cell: (r) => badge(r.state) },
      { head: "shard", kind: "number", key: (r) => r.shard, cell: (r) => shardLink(r.shard) },
      { head: "store", kind: "word", key: (r) => r.store.name, cell: (r) => link(storeAddress(r.store.name), r.store.name) },
      { head: "zone", kind: "word", key: (r) => r.store.zone, cell: (r) => r.store.zone },
      numberColumn("lag", (r) => r.lagSeconds ?? Infinity, lagText),
      { head: "problem", kind: "wide", cell: (r) => r.problem ?? (r.stalled && "Its writes take seconds.") },
    ], "There is no such replica.")];
  },
};

/** @type {View<Cluster>} */
export const settings = {
  ...ofCluster,
  name: "settings",
  draw: (cluster) => [table(searched(Object.entries(cluster.settings.values ?? {}), (pair) => pair), [
    { head: "setting", kind: "word", cell: ([name]) => name },
    { head: "value", kind: "wide", cell: ([, value]) => value },
  ], "This query node has not yet heard the settings from a store.")],
};
