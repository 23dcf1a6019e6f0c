# Audit censuses, splits and naps from outside

## Problem

Censuses, splits, joint moves, naps and faster scans arrived together, each with its author's tests. A model that wrote none of them checked them together, with its own client and judge, which are not in the repository.

## Method

Every node was a process of `fanout up --tenants`, on four shared cores. The client recorded when each sample was sent and acknowledged, and every answer. Each sample had a random value, so a sum shows what is missing or doubled.
Two tenants used the same labels. They sent steady, new, late, backfilled and returning series. One also had an HA pair and a recording rule.

Each run killed a zone, paused another, and paused all replicas of a shard. It then grew the cluster beside a backup and a killed zone, and killed a query node. The last two runs also ran the rule, and shrank the cluster with a zone paused.

| Build | Stores | Shards | Answers | Of those, skipped shards | Violations |
| --- | --- | --- | --- | --- | --- |
| `82fa5652` | 18, 30 | 18 to 46 | 9,360 | not counted | 0 |
| `08eec29f` | 12, 24, 12 | 12 to 16 | 31,967 | 10,226 | 0 |
| `08eec29f`, five times the readers | 12, 30, 12 | 12 to 28 | 91,530 | 30,501 | 0 |
| The same code, but an expired census still serves | 12, 15, 12 | 12 to 17 | | | 7, all of P14 |

The judge also caught a series dropped from the record, and a value changed by 1e-8.

| Promise | What was checked | Result |
| --- | --- | --- |
| P1, P8, P16 | 36 range queries over five hours of 600 counters, with resets, gaps, jitter, churn and shuffled samples | As Prometheus's engine, and the same bytes throughout |
| P1 | Two different reads of the same series in one query, under writes | Equal, 3,023 times |
| P2, P13, P14, P39, P43, P65 | Each answer has all that is due, and nothing that its tenant did not send | Held |
| P12 | The longest that a new, late or returning series was absent after its acknowledgement, in the busiest run | 3.8 s |
| P3, P22 | Reads from 2 s after a shard was lost | All 13,716 got 503 |
| P26, P51 | Failed reads and remote writes, with a zone down or during a resize | Only around the kill of the query node |
| P42 | A healthy pair | One sender, with every acknowledged sample |
| P50 | A backup begun during growth, restored | Whole, three times |
| P55, P56 | Recorded values against the same query later | 68 equal, with no gap |

Eight more clusters of 15 stores were hurt during naps, 50 times, and first asked 0.1 to 33 s later. With a zone killed or paused, a write took at most 0.9 s, a read 0.3 s and a strong read 1.7 s.
A lost shard gave 503 after 2.1 s, also with the other query node paused. One zone alone still answered after 20 s (P25).

## Second reading

We found no flaw in the joint configuration of `e6d16f1e`. Of the tests changed between `e724a04` and `08eec29f`:

- `TestAFullMachineShedsWhatTheOthersHaveRoomFor`, itself new, became less strict after it failed. Its limits went from 120 ms, 1 s and 6% to 220 ms, 1.4 s and 8.5%.
- The new fault `growth` got 20 s more for an HA pair's handback after a seed failed. Its first timing left little over what the manual allows.
- `TestAStoreThatKeepsUpAgainIsAskedFirstAgain` no longer says which other replica stands in, as shedding requires. Its second assertion is stricter.
- The simulations' stores now have zones, so the choice of a holder without zones is left to the search.

## Wrong guesses

We suspected that a census from after a split could serve a read pinned before it, which would skip the parent and never ask the child. But its key has the view's layout, and a read whose pin has another layout uses no cache.

The judge first measured staleness only on raw selectors, which never skipped a shard. They showed 0.4 s, where sums showed 3.8 s.

## Not covered

Network cuts, power loss, old or empty disks, clocks, the seal, upgrades, deletion, native histograms, look-ups of labels, HA takeovers, alerts, and the figures of promises 5, 6 and 8.
The data was small, so splits and moves were short, and no kill is known to have hit a joint configuration. We did not check which scan kernels ran.
