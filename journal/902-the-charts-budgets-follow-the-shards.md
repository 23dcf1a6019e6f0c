# The chart's budgets follow the shards

## The problem

One budget let one store of 402 be evicted at a time, and none while any was down. Query nodes landed in any zone, though each prefers the stores of its zone in the topology.

## The options

| Option | Why not, or what it costs |
| --- | --- |
| A budget for each zone | It lets two zones go at once |
| Overlapping budgets | Kubernetes refuses to evict a pod that has two |
| A webhook that knows zones | One more program to run |
| **A budget for each group of stores that share shards** | Chosen. It follows from the topology alone. It does not know of replicas that are still moving |

Our first thought was `maxUnavailable`. Kubernetes counts that against the whole StatefulSets of the selected pods, so the budgets have `minAvailable`.

A pod's name is its set's, so query nodes of a new cluster have their zone in their names. An older topology keeps its one set.

## Measured

`scripts/chart-on-kubernetes.sh` installed 1,200 stores and six query nodes on a real control plane, once. All were scheduled in their own zones. All 402 pods of one zone could be evicted, and then none of a second.
