# The main benchmark's bottlenecks, in the order met

`standin` on one machine of 32 cores, `week` at 600 a second, 56 rules a second, the 7-day families written, two query nodes.
Each row is one run. Until row 4, and in rows 8 to 12, the machine was busy with other work too. Profiles are of a dozen or two stores, added up.

| | How we knew | The change | After it |
| --- | --- | --- | --- |
| 1. Hedges and false 503s under a cold cache | 99% of requests failed; 89% of fragments were hedges | [008](008-hedge-on-silence.md); lanes on the query node | few 503s, but 10,000 requests behind |
| 2. Both query nodes scanned the same week | by design | an owner for each query, [016](016-cache-steps-until-a-write-touches-them.md) | |
| 3. Hundreds of scans on 32 cores | 550 runnable threads; rules at p50 433 ms | heavy scans go in waves of as many stores as cores | no better: row 4 hid it |
| 4. Waking stores | 200 rules a second alone took 19 cores, 500 µs a call; the scan was 8% of the stores' profile | small fragments leave in rounds of 40 ms; one thread a store on a crowded machine | 13.6 cores |
| 5. The query node's collector | a third of its profile, scanning stacks over a tiny heap | let the heap grow to a third of the limit | p50 17 ms, but never caught up |
| 6. One heavy scan at a time | 450 distinct queries waited, most of them on one region | trust four times as much; only larger scans take the heavy lane | |
| 7. Newest steps computed on both nodes | by design | the owner keeps them up | caught up in 190 s; p99 184 ms, 17 cores |
| 8. Waiters that gave up waiting | three runs with fresh seeds never caught up, with all cores busy; found by reading, not in a profile | a query that waited for work which was shed, or whose client left, waits again | caught up in 340 s, beside other work |
| 9. Buffers of waiting requests | 1.8 GB of the query node's heap, in no budget, and its collector thrashing | take the buffer at the first byte | the same run |
| 10. Small new queries in line behind large ones | a thousand goroutines at one lane | one queue, the most awaited first: [026](026-one-queue-for-heavy-scans.md) | 1,780 requests behind at worst, not 6,750 |
| 11. Parsing, and a goroutine for each call | with 417 rules a second: 13% of the stores' time, and 18% of the query nodes' | matchers travel apart from the operator's text; calls end in a callback, and a gather wakes once | parsing is 3% in the main mix; not timed alone |
| 12. Leaders deposed on a full machine | 40 to 180 a minute | [024](024-ask-the-kernel-who-is-slow.md) | writes under 3 s behind |
| 13. Refreshes for the late sender | 14 to 17% of the stores' time, for the fleet alone | [027](027-keep-what-is-settled.md) | caught up in 110 s; each 10 s had a p99 of 80 to 230 ms |
| 14. The wait for a round | a job's refresh took 33 ms, and its whole week, which does not wait, 9 | the gap grows in step with the rate of calls, not with its square | 40 to 65 ms in quiet minutes, from 80 to 90, with another seed; **p99 104 ms** over 10 minutes |
| 15. Lanes without a limit on the wait | in an overload, 6,000 fragments queued and their requests timed out | 429 after 5 or 10 s, and a lane for rules | not measured alone |
| 16. In `day`, a late gap that slides, and short ranges that cut long ones off | 100 a second took 26 cores; a third of the stores' time went to the late gap | [030](030-let-a-late-gap-repeat.md) | 18 cores; `week` as before, at 92 to 170 ms |
| 17. In `day`, the incident's new queries | on 23 machines, 429s while the stores took 55 of 144 cores; the two machines with all the merging stores were full | none yet | |

Two smaller ones: a join of unknown size ran on six shards at a time and took 20 s, and a stage with a small state but much traffic was
cut into 27 pieces, each of which hashed every label set.

## Row 3: low priority, or fewer scans

| | Commit | What happened |
| --- | --- | --- |
| Heavy scans on threads at nice 10 | `2ff3fba` | Stores fell silent for over 300 ms. Our reading: a descheduled thread holds up its process's collector, and so all its other work. We did not trace it |
| **Waves, `--scan-width`** | `cded20f` | The flagship takes 1.5 s on an idle machine, on 25 threads |

The two were never compared on a quiet machine. On a store with its own machine neither matters: `cpu` keeps a core free.

## Where the time went at row 7

Of 17 cores, 3 are the query nodes and 2.7 are the stores' idling (Raft's beats and the feed). Of the stores' time:

| Fragments (of which kernels) | System calls | Collector | Raft | Parsing fragments |
| --- | --- | --- | --- | --- |
| 34% (10%) | 13% | 10% | 7% | 6% |

No one thing is large. 62% of what stores allocate is the arrays of partials and their encoding.

## Wrong guesses

- That the run of row 7 was typical. It used the seed that we had tuned on, and the next five, with fresh seeds, all failed. A cold
  cache has a tipping point: once requests wait long enough to be shed, the work that they had begun is lost.
- That our two machines were alike, since both call themselves "AMD EPYC". The one that ran the three failed runs of row 8 is most likely of the kind
  on which three more failed after row 14: it has no AVX-512, and scans at a quarter of the speed. We looked only then; [028](028-avx2-twins.md) follows from it.
- That six cores of test suites would not matter beside 26 for the cluster. They took more of the tail than any change gave back: under them a refresh
  took 95 ms at the median, and with them gone and row 13 in, 35.
- That the scan would be the bottleneck. It is, for the three minutes in which a cold cache fills, and then it is a tenth.
- That sending whatever has queued would be batching enough. At 100 calls a second on each link, nothing ever queues. A linger of
  12 ms on the link did little either, probably because each ping flushed it.
- That more threads make a store answer sooner. Each hand-over between goroutines woke another thread, on another cold core.

## What to try next

1. For row 17, choose a fragment's lane, and whether stores merge it, by its cost and not by its steps: an hour of one job waits and travels like a week of the fleet.
   And spread the merging stores by a hash, so that no regular placement puts them together.
2. One scan for all the queued queries that read the same series, and hot results kept on disk. In `week`, only the cold minutes fail.
3. Compute the next step of popular queries as it falls due, a few at a time. A rollover is the worst moment of a warm run: on the hour it set the p99 of three runs. ([035](035-let-short-scans-take-turns.md) found a better way.)
4. Keep a small job's series on a few shards ([001](001-shard-by-labels-without-the-name.md)): most fragments would ask 3 stores, not 100.
