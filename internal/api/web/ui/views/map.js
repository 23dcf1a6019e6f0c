// The map: a column for each zone, and a tile for each store. With many stores, tiles shrink to numbered cells.
/** @import { View } from "../lists/frame.js" */
/** @import { Cluster, Store } from "../types.js" */
import "./map.css";
import { el, link, set } from "../dom.js";
import { count, plural } from "../format.js";
import { replicaState, shardsInTrouble, storeState } from "../health.js";
import { inState, searched } from "../lists/filter.js";
import { byName, nothing } from "../lists/table.js";
import { lagText, ofCluster, shardLink, storeAddress } from "./cluster.js";

const mostTiles = 30;
const mostAilingTiles = 5; // in one zone, among cells

/** @type {View<Cluster>} */
export const map = {
  ...ofCluster,
  name: "stores",
  draw(cluster) {
    const found = searched(cluster.stores, (s) => [s.name, `zone=${s.zone}`, storeState(s), ...s.replicas.flatMap((r) => [`shard=${r.shard}`, r.problem])]);
    const [shown, states] = inState(found.toSorted((a, b) => byName(a.name, b.name)), ["unreachable", "behind", "serving"], storeState);
    const dense = shown.length > mostTiles;
    const zones = [...new Set(cluster.stores.map((s) => s.zone))].sort(byName);
    const key = [...(dense ? ["serving"] : ["leads", "follows"]), "behind", "unreachable"].map((state) => el("span", el(`i.${state}`), state));
    return [
      el("div", ...problems(cluster)),
      states,
      el("p.aside.caption", `Cluster ${cluster.cluster}, as ${cluster.node} sees it. Each number is a ${dense ? "store" : "shard"}.`, el("small.key", ...key)),
      shown.length ? el("div.map", ...zones.map((name) => zone(name, shown.filter((s) => s.zone === name), dense))) : nothing("There are no stores."),
    ];
  },
};

/** @param {Cluster} cluster */
function problems(cluster) {
  const { lost, leaderless } = shardsInTrouble(cluster);
  /** @param {number[]} shards @param {string} text */
  const naming = (shards, text) => shards.length > 0 && el("p.note.bad", text, ...shards.flatMap((shard) => [" ", shardLink(shard)]));
  const byNode = Object.entries(cluster.alertProblems ?? {});
  const ofAlerts = [...new Set(byNode.flatMap(([, texts]) => texts))]
    .map((text) => `${byNode.filter(([, texts]) => texts.includes(text)).map(([node]) => node).join(", ")}: ${text}`);
  return [
    naming(lost, "Queries fail, because no replica serves these shards:"),
    naming(leaderless, "Writes wait, because these shards have no leader:"),
    cluster.nodeProblem && el("p.note.bad", `${cluster.node} is not ready: ${cluster.nodeProblem}`),
    cluster.silentQueryNodes && el("p.note.warning", `These query nodes do not answer: ${cluster.silentQueryNodes.join(", ")}`),
    ...ofAlerts.map((text) => el("p.note.warning", text)),
  ];
}

/** @param {string} name @param {Store[]} stores @param {boolean} dense */
function zone(name, stores, dense) {
  const ailing = stores.filter((s) => storeState(s) !== "serving");
  const leaders = stores.flatMap((s) => s.replicas).filter((r) => r.leader).length;
  const heading = el("h3", `zone ${name}`, el("small", `${count(stores.length - ailing.length)} of ${count(stores.length)} serving · leads ${plural(leaders, "shard")}`));
  if (!dense) return el("section.zone", heading, ...stores.map(tile));
  return el("section.zone", heading, el("div.cells", ...stores.map(cell)), ...(ailing.length <= mostAilingTiles ? ailing.map(tile) : []));
}

/** @param {Store} store */
function summary(store) {
  const lag = `lag ${lagText(Math.max(...store.replicas.flatMap((r) => r.lagSeconds ?? [])))}`;
  return storeState(store) === "serving" ? lag : `${storeState(store)}, ${lag}`;
}

/** @param {Store} store */
function tile(store) {
  const squares = store.replicas.map((r) => set(shardLink(r.shard), { class: replicaState(store, r), title: `shard ${r.shard}: ${r.problem ?? replicaState(store, r)}` }));
  const parts = [link(storeAddress(store.name), store.name), el("span", ...squares), el("small", summary(store))];
  return set(el(`div.store.${storeState(store)}`, ...parts), { "data-name": store.name });
}

/** A cell has the last number in its store's name, or else its place in the zone. @param {Store} store @param {number} place */
function cell(store, place) {
  const title = `${store.name}: ${summary(store)}`;
  return set(link(storeAddress(store.name), store.name.match(/(\d{1,4})\D*$/)?.[1] ?? String(place)), { class: storeState(store), title, "aria-label": title });
}
