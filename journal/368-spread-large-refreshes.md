# Spread large refreshes over all zones

This adds to [331](331-send-reads-where-cores-are-free.md).

## Problem, and how we knew

After [367](367-let-small-reads-pass-a-dashboard.md), fleet-wide refreshes and instant queries were 45% of the slowest fortieth of `people`. One step of the whole fleet is not heavy, so it went to the nearest zone.
But a page has twenty such, and those that read the same rows have one owner. So they all waited for a third of the machines.

## The question for a cluster

Does spreading them shorten the tail? On one machine it showed no clear gain, but the stores had no idle cores there. The slice on three machines of four cores, with three query nodes, is the smallest cluster with zones of its own.

## Figures

`people` ran at 400 a second for 240 s after 50, with all writes and rules. Two switches went through their four settings, 3.5 s each. None of 12 checked answers was wrong. Times are ms.

| | Neither | **Spreading** | One more place for small reads | Both |
| --- | --- | --- | --- | --- |
| Dashboards' evaluations: p99 in the first half, and the second | 150, 156 | 120, 129 | 140, 136 | 125, 124 |
| Large refreshes: median, p90 | 108, 320 | 69, 154 | 91, 257 | 76, 221 |
| Large instant queries and look-ups | 25, 74 | 20, 58 | 26, 87 | 23, 63 |
| Large light ranges | 49, 132 | 44, **177** | 39, 95 | 35, 130 |
| Small rules: p99 | 35 | 33 | 42 | 38 |

## Choice

A query node already remembers the shapes that were heavy. It now also remembers those that cost each shard over 0.5 ms, and spreads them as it does heavy ones. The 0.5 ms was chosen once.
Light ranges are left out, since their tail grew, and they set the tail of `week`. That last form was not run on machines.

**It costs** such a fragment its share in the messages to the nearest zone, and all three replicas keep its selection. The first fragment of a shape is not spread.
