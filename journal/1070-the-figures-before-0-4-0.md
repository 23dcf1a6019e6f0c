# The figures from before 0.4.0

[The benchmarks](../docs/benchmarks.md) show one release. These are the runs that they showed until then, of 0.2.0, 0.3.0 and pre-releases of 0.4.0. Unless a section says otherwise, they are from a virtual machine with 32 cores of AMD EPYC, with the data in memory.
The slice's mixes, one tenant's flood, the doubling of a cluster and the first start were not measured again for 0.4.0.

## Beside 0.3.0

These are three runs each on `medium`, in turn, with seeds 9320 to 9322 and the data in memory. The later build is `8fefffb3`. It has windows, but for the last four rows, which are of three stores. No dashboard query or rule failed, and none of 84 checked answers was wrong.
The sections from [150 million series](#150-million-series) on are of 0.2.0 and the builds before it, unless they say otherwise.

| | 0.3.0 | Later |
| --- | --- | --- |
| [The flagship's](#uncached-queries) CPU, ms. The aim is at most a tenth more | 670, 751, 788 | **912**, 617, 858 |
| `week` while a zone is paused: dashboards' p99, ms | 23, 19, 21 | 26, 20, 22 |
| Its rules' p99, ms | 14, 10, 10 | 9, 9, 9 |
| Its writes' p99 over the whole run, ms | 111, 93, 171 | 49, 70, 48 |
| Its stores' cores | 2.3, 2.2, 2.4 | 1.7, 1.5, 1.6 |
| CPU for a written sample, µs. The aim is 0.6 of 0.3.0's | 3.50, 3.37, 3.41 | **2.44, 2.53, 2.41** |
| The same for a sample that both senders of a pair send | 12.80, 11.89, 12.55 | 4.75, 4.74, 4.92 |
| New series, thousands a second. The aim is twice 0.3.0's | 83, 106, 89 | **126, 145, 140** |
| A store's anonymous memory with pairs, MiB | 422, 361, 359 | 641, 618, 567 |

The writes were timed for 260 s, on the fleet of the run's seed. That is one whole period of 0.3.0's flushes, and about a quarter of the later build's, so it flatters the later one.

    fanout-lab seed --dir DIR --dataset medium --seed SEED && fanout up --dir DIR &    # on 20 cores
    fanout-lab cost --dir DIR --only '^flagship$' --check-points 100000
    fanout-lab load --dir DIR --seed SEED --rule-rate 56 --warm-up 25s --duration 30s --fault-at 10s --heal-at 25s --timeout 20s --checks 3
    SERVER_CORES=20-22 CORES=23 DURATION=260 scripts/write-cost.sh fanout               # at the same time
    REPLICAS="a b" SERVER_CORES=24-29 CORES=30-31 DURATION=260 scripts/write-cost.sh fanout

### With windows, on 300 stores

These are three runs each, in turn, of `standin` with two days of history on one machine of 32 cores, with a zone paused. For `people` the later build is `6e3f12b2`, with seeds 9110 to 9112. For `day` it is `f75f8b1c`, with seeds 9310 to 9312, and its `fanout up` runs the stores at a lower priority.
The machine was full in every run, so they compare what gets done in an overload. **All miss the aim** of no failure and a p99 under 1 s. No checked answer was wrong.

| | 0.3.0 | With windows |
| --- | --- | --- |
| `people`: answered a second, of 600 | 145, 174, 297 | 571, 593, 571 |
| Failed | 75, 70, 49% | **6, 3, 4%** |
| Its rules' p99 | 65% failed, 6.4 s, 2.1 s | **2.3, 0.9, 1.3 s** |
| `day` in its incident: answered a second, of about 1,800 | 125, 209, 219 | 684, 1,219, 1,717 |
| Failed | 93, 88, 88% | **59, 31, 4%** |
| Its rules' p99 | 78, 44 and 61% failed | **1.0, 1.6, 0.4 s**, and none failed |
| Its writes' p99, s | 19.0, 5.4, 10.4 | **4.8, 3.5, 1.7** |
| Cores that the host took meanwhile | 2.9, 1.5, 1.2 | 3.2, 4.8, 0.0 |

    SEED_FLAGS="--aged --history 2d --seed $SEED --end +40s" scripts/measure.sh one-machine --mix $MIX --seed $SEED \
        --warm-up 40s --duration 45s --fault-at 5s --heal-at 40s --timeout 10s --checks 4

## 150 million series

The fleet was `full`, aged, set up by `DATASET=full scripts/machines.sh`. Each second it got 600 dashboard queries, 417 rules and 10 million samples. The build was `b331a010`.
Sixty virtual machines of 4 cores held 402 stores of 1.5 GiB, and six query nodes had 8 cores each. All were AMD EPYC (Zen 3, no AVX-512), at least 2 ms apart, and their network runs through tunnels that use their cores.

Each row is one run. A *cut* isolates one zone's stores and its two query nodes, and then heals. A query failed if it was refused or took 20 s. In all, 104 answers were checked.

| Traffic | Dashboards | Rules' p99 | Writes' p99 | Senders behind | Cores: stores, query nodes |
| --- | --- | --- | --- | --- | --- |
| The target | `week` 100 ms; the others 250 | 250 ms | 500 ms | 10 s | |
| `week` for 10 minutes across the top of an hour, with a cut of 3 | p99 76 ms: 97 while cut off, **124** in the 30 s after, and **104** over the last two minutes. None failed | 97 ms | 418 ms | 6 s | 81, 17 |
| `week` for 3 minutes, with 1% of the stores paused | p99 69 ms | 95 ms | **1.6 s** | 9 s | 83, 18 |
| `week` for 170 s, in which all nodes are upgraded zone by zone | p99 **4.5 s**; **109 failed**, or 0.1% | **342 ms** | **2.0 s** | **12 s** | 124, 18 |
| `week` from cold for 3 minutes, no fault | p99 under 2 s after **20 s**, not 10; **131 failed**, or 0.1% | **397 ms** | **825 ms** | 4 s | 93, 18 |
| `day` for 3 minutes, with a cut of 1 in its incident | p99 **12.5 s**; **0.8% failed** | **2.1 s** | **2.5 s** | **21 s** | 107, 22 |
| `people` for 3 minutes, with a cut of 1 | p99 **2.2 s**, and **3.3 s** in the slowest class; **62 failed**, or 0.06% | **1.2 s** | **2.2 s** | **18 s** | 121, 19 |

In the first row the median was 6.5 ms, p99.9 was 722 ms, and the worst 10 s had a p99 of 2.1 s, while the balancer found that two query nodes were silent.
Its 20 new fleet-wide weeks took a median of **1.2 s** and at most **3.2 s**, against 500 ms. A query node peaked at 11 GiB, and a store at 2.3 GiB with its mapped files.

The upgrade restarted a query node every 8 s. That release began with an empty cache, so that part was a cold start, and all the failures were fleet-wide queries.
No rule failed. Of the dashboards' queries, 94% were answered without asking a store in a warm `week`, 69% in `day` and 35% in `people`.

The hosts matter much. On others, which took 9% of the stores' cores and 18% of the query nodes', [one run of 0.3.0](780-where-the-time-goes-at-full-size.md) had a p99 of **522 ms** in the cut.

[A pre-release of 0.4.0](903-every-row-at-full-size.md), with windows, ran on hosts that took 6 to 54% of each query node's cores, and up to 66% of a store's machine. Each row is one run, and none of 33 checked answers was wrong.

| Traffic | Dashboards | Writes' p99 | Senders behind | Cores: stores, query nodes |
| --- | --- | --- | --- | --- |
| `week` for 10 minutes, with a restart of every node in turn, and then a cut of 4 | p99 **2.8 s** while cut off, and **259 ms** as the zone returns. None failed | **3.7 s** | **57 s** | 49, 12 |
| `week` while all query nodes are killed and emptied | p99 under 2 s after about **30 s**; **3.4% failed**, nearly all while no node ran | **5.8 s** | **26 s** | 69, 13 |
| `day`, with a cut in its incident | **8% failed** | not kept | **93 s** | not kept |
| `people`, with a cut | p99 **2.5 s**; **42 failed** | **3.4 s** | **18 s** | 93, 14 |

[Later pre-releases](1060-the-upgrade-and-pairs-at-full-size.md) had a p99 of **754 ms** through an upgrade from 0.3.0, in which **3 requests failed**, and of **165 ms** in a cut with every sender an HA pair.

`day` and `people` need more cores than two zones of these machines have. On faster ones, and without a cut, [an earlier build](333-measure-the-release-on-full.md) had p99s of **291** and **439 ms**, and nothing failed.

The runs were lighter than the target's method. The fleet had 8 days of history, and 25 minutes of the short families. Only the first row has the full length and fault.
The warm-up was 150 s for that row, 90 for `day` and 120 for `people`. The second and third rows went on with the seed of the run before them. The cold start's files had just been written, so most were in the page cache.

## Dashboards on 7.5 million series

The fleet is `slice`, aged, on 21 cores, with 600 dashboard queries, 417 rules and 500,000 samples a second. Each row is one run of `3b8efa3a`, in which a zone is paused for 20 s.
No request failed, no sender was over 2 s behind, and 403 answers were checked.

    SEED_FLAGS="--history 8d --end +20s --seed $SEED" scripts/measure.sh slice --seed $SEED --timeout 20s --checks 20 \
        --mix $MIX --warm-up 60s --duration 60s --fault-at 15s --heal-at 35s

| p99, ms | Seed | Dashboards | Rules | Writes |
| --- | --- | --- | --- | --- |
| `week`, with `--cold --duration 120s --fault-at 70s --heal-at 90s` | 30423 | Under 2 s after 4 s; 13 with the zone paused, 14 as it returns | 60 | 249 |
| `day`, all in its incident, at 1,800 queries a second | 24246 | 154 | 114 | 380 |
| `people` | 22658 | 98 | 32 | 254 |
| `people-week` | 17352 | 109 | 32 | 296 |
| `people-outage` | 4836 | 168 | 74 | 350 |
| `people-slo`, seeded with `--history 31d --end +45s` | 14393 | 218 | 41 | 311 |

The slowest new fleet-wide week took **2.6 s**, cold start included. Seeds differ much, so one run does not show a mix's range.

The slice is far easier than `full`. It hides the tail of 402 stores, it has no network, `fsync` costs nothing, and a shard's replicas share the pages of their seeded files. Its runs are too short for a week's step to be sure to roll over.

## Uncached queries

The *flagship* is `sum by (region) (rate(http_requests_total[5m]))` over 7 days at a 10-minute step. On `medium` it reads 100,000 series from 30 stores.
No result is cached, and nothing is written. A cell is the range of three runs, and a run is the median of three queries.
The first six rows are of `18be74d2`, with seeds 511 to 513. The last four are of about `a4c1417`, with seed 313.

    fanout-lab seed --dir DIR --dataset medium --seed SEED    # and --aged for the last two rows
    fanout up --dir DIR &
    fanout-lab cost --dir DIR

| CPU of all nodes, ms | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| The flagship | 750 to 854 | 1,905 to 2,014 |
| With `$__rate_interval` | 796 to 959 | 1,753 to 1,875 |
| A gauge's week | 59 to 68 | 132 to 153 |
| A quantile of buckets | 142 to 167 | 294 to 322 |
| A join to an info series | 1,015 to 1,387 | 2,642 to 2,932 |
| A quantile of native histograms | 394 to 416 | 464 to 500 |
| The fleet's hour at 15 s | 233 to 304 | 519 to 598 |
| Its day at 2 minutes | 782 to 856 | 1,989 to 2,107 |
| The flagship on an aged fleet | 1,044 to 1,101 | 2,398 to 2,472 |
| The same over 29 days | 3,433 to 3,747 | 9,391 to 9,787 |

The flagship takes **0.41** of the CPU of 0.1.0 and the aged month **0.38**, where the aims are a third and a fifth.
[The journal](312-read-a-counters-tables-as-one.md) also has figures for AVX-512 and plain Go.

### Beside earlier builds

`cd63c2a` is the project's baseline. Each earlier build ran in turn with `18be74d2` on `medium`, with its own `fanout-lab`, so the baseline's fleet and mix differ.
`week` had 600 queries and 56 rules a second, and a paused zone. After 25 s of warm-up, it ran for 30 s beside 0.1.0 and for 20 s beside the baseline.

| | `18be74d2` | 0.1.0 | `18be74d2` | `cd63c2a` |
| --- | --- | --- | --- | --- |
| The flagship's CPU, s | 0.82, 0.75, 0.85 | 1.9, 2.0, 2.0 | 0.78, 0.75, 0.71 | 196, 189, 221 |
| Its wall time, ms | 53, 47, 52 | 89, 96, 94 | 52, 47, 45 | 20,000, 19,500, 22,800 |
| `week`: dashboards' p99, ms | 17, 20, 17 | 23, 31, 23 | 20, 20, 15 | Over 99% failed |
| `week`: writes' p99, ms | 139, 131, 128 | 1,490, 1,390, 1,490 | 257, 306, 323 | Stalled |

### Beside other systems

`fanout-lab cost --peers` asks 254 shapes of query of the fleet `kinds`. These are two runs of `c2a83a32`, with six stores on four cores. A third timed out on a busy host.
The peer is one node of Debian's VictoriaMetrics 1.79.5, an old release; newer ones were not measured. For the 41 shapes that it cannot answer, the peer is Prometheus's engine.

| The peer's time over Fanout's, geometric mean | Shapes | CPU | Wall time |
| --- | --- | --- | --- |
| All that VictoriaMetrics answers | 213 | 9.1, 8.6 | 6.1, 5.9 |
| The rest, beside Prometheus's engine | 41 | 10.6, 10.2 | 20.0, 18.9 |
| Sums of rates | 27 | 17.0, 16.2 | 9.5, 9.3 |
| One series | 6 | **0.40, 0.32** | **0.73, 0.58** |
| Look-ups of labels and series | 14 | **0.28, 0.26** | **0.51, 0.46** |
| Queries that Fanout leaves to Prometheus's engine | 2 | **0.32, 0.35** | **0.47, 0.48** |

Fanout took more CPU in 18 and 22 shapes. Most are the smallest ones. [The journal](377-the-aims-for-uncached-queries.md) has more.

## Reading HA pairs

The CPU of `sum by (region) (rate())` from a pair, uncached, as a multiple of that for the same samples without a sender. Each is the median of many queries that were asked in turn, in one run on a busy AMD EPYC machine.
All but the last row are of 3,000 series that are scraped every 15 s. The last is of the stores of two running clusters, one of them seeded with `--pairs`.

    go test ./internal/store/scan -run None -bench 'Pairs$' -benchtime 700ms

| Senders | A week | An hour | Instant |
| --- | --- | --- | --- |
| A group of one | 1.1 | 1.2 | 1.3 |
| A healthy pair | 1.2 | 1.4 | 1.3 |
| A pair of whose scrapes one in 1,000 fails | 1.3 | 1.5 | 1.4 |
| A pair with one takeover in the window | 2.1 | 2.4 | 3.7 |
| A pair with a takeover each day | 1.5 | 2.3 | 3.8 across one |
| Healthy pairs of `small` | 1.4 | 1.5 | 1.4 |

A week of `small` takes 352 MB on each replica. From pairs it takes 665 MB, and 412 MB once it is [thinned](../docs/ha-pairs.md#thinning). Four days of counters with a takeover each day take 1.21 times one sender's disk.

## Writes

`scripts/write-cost.sh fanout` sends a million new series to three stores and a query node, and then their 66,000 samples a second for five minutes. The data is on a disk.
These eight runs were side by side, each on four cores of its own, on a busy host. No answers were checked.

| | Aim | `4fa743e`, three copies | 0.1.0, three copies | VictoriaMetrics 1.79.5, one copy |
| --- | --- | --- | --- | --- |
| CPU for a sample, µs | 1.5 | **3.91, 3.88, 3.85** | 6.17, 6.15, 6.33 | 3.91, 4.04 |
| Bytes written to disk for each copy | 15 | 13.3, 13.0, 13.0 | 71, 69, 74 | 25, 27 |
| New series a second | 4 times 0.1.0 | **59,000, 59,300, 59,800** | 22,900, 23,400, 23,500 | 32,300, 32,700 |
| A store's anonymous memory, MiB | As 0.1.0 | **252, 244, 247** | 226, 234, 227 | 676, 675 |

The bytes leave out the merges of long blocks, which come only after hours. [The journal](309-what-a-sample-costs-now.md) says where the CPU goes.

## Writes on 300 stores

The cluster is `fanout up --stores 300 --memory-limit 144MiB --query-memory-limit 4GiB`, nearly empty and in memory, on 32 cores of an AMD EPYC. Each request has one sample of each of 2,000 series.
These are three runs of 4 s, of a build from before `e724a04`. Cores are those of all nodes, less the 2.2 that they use when idle.

| Senders | Median, ms | Slowest, ms | Cores |
| --- | --- | --- | --- |
| Eight, each sending again at once, to one query node | 106, 106, 107 | 141, 145, 144 | 3.4, 3.2, 3.2 |
| 300 requests a second, to two query nodes | 206, 206, 206 | 224, 221, 223 | 4.6, 4.6, 4.4 |

## One tenant's flood

`medium` is divided among 1,000 tenants on 30 stores. The others ask 300 queries a second while the largest floods the cluster for 30 s. It has a limit of 200,000 series, and none on queries.
The build is about `5ae8c6ac`, and [workload.md](../docs/internals/workload.md#one-tenants-flood) has the commands.

| The other tenants, ms | Reads' median | Reads' p99 | Writes' p99 |
| --- | --- | --- | --- |
| No flood | 2.7, 2.9, 2.8 | 5.8, 6.0, 6.0 | 121, 117, 113 |
| 2,000 uncached queries a second | 2.5, 2.3, 2.5 | 10.7, 11.1, 10.2 | 115, 122, 118 |
| 500,000 new series a second | 2.8, 2.8, 3.0 | 6.8, 7.0, 7.5 | 110, 123, 120 |

None of their requests failed, but that build gave the flood only about 10 answers a second while cores idled. A flood is now [held back](../docs/tenants.md) only once the others' reads take 25 ms. That was not measured, and it can slow the others more.

## Doubling a cluster under load

`slice` grows from 21 stores to 42 beside `week`, its rules and its writes. This is one run of about `90a4c9f`, with 22 cores for the stores. Copying costs little, since the data is in memory.

    CORES=22-31 STORE_CORES=0-21 RESIZE=42,125 SEED_FLAGS="--history 8d --end +20s --seed 4711" \
        scripts/measure.sh slice --mix week --seed 4711 --fault none --warm-up 90s --duration 170s --timeout 20s --checks 20

| | Limit | Measured |
| --- | --- | --- |
| Time to resize, s | | 28 |
| Failed queries and rules, of 171,000 | 0 | 0 |
| Dashboards' p99; in the worst 10 s, ms | 2,000 | 28; 140 |
| Writes' p99, ms | 500 | **615** |
| Senders behind, s | 10 | 3.6 |
| Series on the fullest store, over the emptiest | 1.2 | 1.15 |

## A first start, and an idle cluster

`scripts/first-start.sh STORES 12` times `fanout up` on an empty folder, until all stores and 12 query nodes are ready. Ten seconds later it measures the whole cluster, here for 6 or 10 s.
The aim for 1,200 idle stores is 4 cores. `LOAD=1` adds the last two columns.

| Stores | Build | Ready after, s | Cores when idle | With a write of 2,000 series each second | With ten small rules a second |
| --- | --- | --- | --- | --- | --- |
| 99 | About `2b72311` | | 0.47, 0.39, 0.47 | 1.47, 1.28, 1.32 | 2.13, 1.81, 1.77 |
| 1,200 | About `2b72311` | 20, 16, 17 | **5.7, 4.4, 4.5** | 15.6, 13.7, 13.3 | 14.1, 11.7, 11.3 |
| 1,200, on a faster EPYC (Zen 5) | `b331a010` | 15, 17, 17 | 3.8, 3.7, 3.7 | | |

