# 753: Refuse every way back that drops stores with shards

**Problem.** `helm upgrade` with the topology from before a growth removed the new stores in all zones (PB2). The guard ran only before rollbacks. It also compared only versions, and passed if no query node answered.
Nodes themselves took any higher version with the same splits, and their refusal of an equal one advises raising it.

| Option | Sees | Misses |
| --- | --- | --- |
| The old guard, before upgrades too | an older version | an old file under a new version, and everything while query nodes are down |
| Helm's `lookup` (not built) | the running file | rollbacks, which render nothing; and whether a retired store is empty yet |
| An admission policy (not built) | `kubectl apply` too | It needs rights over the whole Kubernetes cluster, and could not be tested here |
| **A hook that mounts the running ConfigMap, and asks the cluster** | which pods would go, and whether they have shards | `--no-hooks`, and `helm template` |

**Choice.** The last, whether or not the rollout is enabled. If the cluster is silent, it refuses only a change that removes a store.

Nodes also refuse a topology that has never heard of stores which have shards. A node may have missed the versions in which stores were retired and removed, so their absence alone proves nothing.
But a true successor remembers them in its `Past`. A file that was edited by hand may not, so it is judged only if it is the very next version, and refused only if it takes a shard's quorum.

**Cost.** To unite two topologies that were handed over on two sides of a partition, the new one must list both sides' stores.
