# Audit release 0.2.0 after its last fix

## Problem

Merging stores, renewed panels, hand-offs of writes, deletion, exemplars and new rules for HA senders all came after `4e04537b`, each with its author's tests.
A model that wrote none of them read them, and checked them together, as in [320](320-audit-censuses-splits-and-naps.md).

## What broke

No acknowledged sample was lost.

| Promise | What happened | Found by | State |
| --- | --- | --- | --- |
| P14 | A write was handed to a node that was cut off from the stores, taken back and acknowledged. Its series were deleted. The helper came back within 8 s, and stored them again | Reading, then a test | Mended in `1cbd3e7a`: a helper stops when its call is cancelled, or after 3 s. A node that has yet to learn of either can still store its copy, as [the manual says](../docs/deleting.md#delete_series) |
| P42 | A healthy pair whose senders each scrape themselves, and share one or two targets, counted a rule's changing result twice for 8 s. `4e04537b` did not | Reading, then a test | Mended, but for [a stated limit](340-tell-ha-senders-apart-by-their-other-targets.md#a-small-pair) |
| P51 | A query node that restarts after `rebalance --add`, and before the new stores run, is not ready and answers 503 until they do | A run | **Not mended,** and now in [the fault model](../docs/fault-model.md#what-stops-a-shard-until-you-act). To trust the old stores would weaken [H21](bug-H21-go-by-the-shards-own-stores.md) |

## Method

Every node was its own process: three query nodes, and 3 to 9 stores with 3 to 81 shards. A client outside this repository recorded each request, and judged each answer against Prometheus's engine over what it had sent, to 1e-9.
It left out only the steps that a change not yet due could touch. Where none could, it compared a fifth of the answers by their bytes with another node's uncached answer.

Timely and late writes, backfills, deletions, exemplars and four HA groups went on throughout, on three days of history. Each run ended with a kill of all nodes, after which each zone answered alone, and no store's file had a deleted label.
The judge caught a forged error of 1e-6, and writes that were recorded but not sent.

| Run | Faults and seams |
| --- | --- |
| Tiny build, two tenants | Each store, and so each merging store, is paused under long reads, and five are killed. Growth beside a killed zone, an empty disk, a lost shard, a killed and a paused query node |
| Stores of 256 MiB | A starved query node whose helpers are paused and killed. A zone returns, and a store is killed, during bursts of series. A sluggish leader |
| Two tenants | An upgrade zone by zone, with a split after the first zone and a move during the last. HA handovers at which the deciding leader is killed |
| 81 shards | The merging stores again, with the real thresholds |
| Tiny build | A split under queries with two equal sides, and then starvation, growth, a kill of all and an empty disk |

## Results

No run had a wrong answer or a loss. The last ran side by side on 32 cores, and the earlier ones on six.

| Build | Judge | Runs | Answers | Acknowledged samples |
| --- | --- | --- | --- | --- |
| `e1bdd0ee` | That client | 6 | 74,522 | 10.1 million |
| `273ce415` | The same, with native histograms | 2 | 18,028 | 3.0 million |
| `273ce415` | `fanout-lab faults`, at a light load | 7 | not added up | |
| **`18be74d2`** | That client, seeds 345101 to 345105 | 5 | 59,036 | 8.7 million |
| **`18be74d2`** | `fanout-lab faults`, seeds 345111 to 345117 | 10 | 182,562 | 5.1 million |

Those ten faults were `upgrade`, `growth`, `ha-handover`, `returning-zone`, `deletions`, `pins`, `medley` with a herd, `minority`, `seal-minority` and `rules-behind`. The client's last five runs had:

| Promises | What held |
| --- | --- |
| P1, P2, P6, P8, P13 | 42 million points, beside 1,285 renewals that reached the stores. 10,705 answers had two equal sides |
| P14 | 762 backfills and 302 deletions, in queries, look-ups and exemplars |
| P16 | 5,458 answers, by their bytes |
| P3, P22 | All 236 reads from 2 s after a shard was lost got 503 |
| P26, P51, L2 | With stores down or changing, no read or remote write at a ready node failed, or took over 0.8 s |
| P38, P39, P43, P45 | Every sample once, with 1,396 requests handed off and 15 taken back |
| P42 | Six handovers whose deciding leader was killed. The longest gap was 22 s, at an interval of 5 s |
| P65 | No answer had another tenant's samples or exemplars |

Two scripts passed there too. In one, admins bound to three tenants sent 1,440 requests for each other's exemplars, costs and deletions, and saw and changed nothing.
In the other, a deletion outlasted an old disk, a stopped node's cache, tables of cells, an HA sweep, and a backup that was restored.

## The scripts of earlier bugs

Of 161 scripts at `18be74d2`, 147 show nothing, 6 show their bug and 8 break. Thirteen of those 14 are outdated, and a mended copy of each shows nothing.

| Scripts | Why they fail | The mended copy |
| --- | --- | --- |
| R4, R5, R8, R9, N4 | Rules run 30 s behind | Has no offset |
| S13, O13 | The manual was split, and a chart replaced the manifests | Reads the new pages, or renders the chart |
| O14 (`init`) | Its user cannot enter the runner's folder | Opens that folder |
| D8, I11, Q3 | They no longer compile | Uses today's helpers |
| I12, I14 | They write below the rulings | I12 by remote write, with 2,000 series for 20,000. `TestAPairReadsAsOneSender` stands for I14 |

**B15 showed,** among 24 scripts at once. Ten seconds after a crowd had left, a panel took 5.0 s where 4.1 are allowed, on stores that got 0.8 of their two cores.
With their cores to themselves it took 0.6 to 1.1 s against 0.5 alone, twice each at `4e04537b`, `273ce415` and `18be74d2`. So it is no regression. In all three, stores go on filling the cache for about 22 s.

In an earlier run of all scripts, on six cores, Q1 once failed to set its race up.

## The changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TestAGreedyClientHurtsOnlyItself` | Its flood grows, up to eightfold, until a query is refused | As strict: no assertion changed |
| `TestAFullMachineShedsWhatTheOthersHaveRoomFor` | Three seeds, with lower limits on their mean | Stricter in p50 and in calls. **Looser in p99,** which is now held for each seed again. Its old text passes. It also had a data race |
| `TestSegmentAgreesWithRecent` | One more table is made | As strict: still an exact count |
| The page's tests | Other selectors, for tabs | As strict: the same texts and more. A wait now outlasts a page's loading |
| The planted recovery | An earlier invariant is off, in the flawed build only | As strict: the search must still find the lost entry |
| Two tests of unrelated HA senders | The first three scrapes may get 202 | Looser there, by design. They now demand that every sample is stored |
| The claims of `ha`'s and `shard`'s unit tests | They are marked as packed | The same assertions, but they pass over the new parcels, which `ingest` tests |
| `TestAStoreSelectsNothingBeyondTheCapOnCandidates` | A fixed order, after it failed in the other | Justified: a kept selection that is small is now served, and a large one is tested |
| A test of `admit.Together` | Removed | Justified: so was the function, which nothing called |

The rest are additions, stricter, or follow a renaming. The fault checker's judge is unchanged.
One promise was narrowed: P37 now excepts a tenant's surge. And the new test of small pairs leaves out a stuck queue, under which it fails.

## Wrong guesses

- We meant to have stores merge by giving the nodes addresses in 127/8. Those count as one machine, and the name `localhost` does not.
- Busy loops on a query node's core were to make it hand writes off. It handed off none until it was also flooded with reads. The counters showed that.

## Not covered

The figures of promises 5, 6 and 8, a loss of power, several machines, OTLP and remote read. Only the fault checker cut links, ran rules and judged the seal. A sluggish leader handed over only in a run at `e1bdd0ee`. The data was small, so splits and purges were short.
