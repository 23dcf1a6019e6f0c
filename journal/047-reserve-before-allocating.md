# Reserve before allocating, and keep what grows with a shard's series in files

## Problem, and how we knew

The README promised that no node passes its `--memory-limit`. A reviewer broke that twice on a running cluster. One `/api/v1/series` request with 400 selectors took
a store of 256 MiB past 900 MiB, because each selector sorted its own copy of every series' labels. A burst of new series took a store of 1 GiB to 2.4 GiB, because a
flush rewrote the index on the heap. Reading the code showed more of the kind: replies between nodes and HTTP headers were read first and counted afterwards, or never.

## Options

Only those in bold were built.

| Problem | Option | |
| --- | --- | --- |
| Look-ups | Limit the number of selectors | One wide selector has the same fault, and Prometheus has no such limit |
| | **Unite the selectors as lists of ids, and reserve each list first** (`8a11c43`) | Four bytes a series, however many selectors there are |
| Index merges | Reserve the merge's heap | A shard that is too large for its limit could never merge again |
| | **Merge from the mapped segments, in nameless scratch files** (`e0a611f`), **behind the flush** (`a1d5226`) | The working memory is page cache, which the kernel can take back |
| Newest samples | **The writer reserves, and waits for the flush when memory is short** (`e0a611f`) | A burst slows its senders |
| Bodies and headers | **Reserve them before reading them** (`631cc18`) | It rules out HTTP/2, which hides requests from the count |

## Measured

`fanout up --stores 3 --queries 1`, each store in a memory cgroup of twice its limit. The peaks are `RssAnon`, read every 10 ms. There was one run of each,
on a machine that was overloaded by other work, so the times mean little.

| | Before, `da280d1` | After |
| --- | --- | --- |
| 400 times `match[]=http_requests_total`, on `small`, with `--memory-limit 256MiB` | No reply in 60 s. The kernel killed one store at 518 MiB; the others reached 460 and 273 MiB | 13,360 series in 0.3 s. The store that answered reached 25 MiB (`31fdb5e`) |
| Eight senders of 2,000 new series a request for 200 s, with `--memory-limit 1GiB --max-series 0` | 2.7 million series; the stores reached 1,199 to 1,320 MiB | 5.1 million series; 262 to 309 MiB (`454ca8e`, with the changes of `fa100d1`) |

The first row's peaks include a second request, with 400 different selectors. The fault checker repeats both attacks on nodes of 128 MiB:

    fanout-lab faults --fault series-burst --fault huge-samples --fault hogged-connections --series 300 --rate 40 --late-window 30s

## What failed

The first time that these faults ran, on four busy cores, every node stayed within its memory, but other promises broke.

| Seen | Cause | Mended in |
| --- | --- | --- |
| Stores logged that their disks were full, with 54 GB free | A merge that outlasted two flushes touched the spans of the checkpoint that it began with, which had been unmapped. The fault was caught, and taken for a full scratch file | `454ca8e` |
| A range query of 60 series waited over 10 s | Probably the queue for turns: a look-up was priced at 8 points a series, so look-ups of a whole store ranked no lower than that query. It is now 64 | `fa100d1` |
| The same query got a 429 beside huge ones | The pool's last eighth was for requests of up to 1/128 of it, and one a little larger was treated like the largest. A request must now leave free only a little more than it holds | `fa100d1` |
| Writes stalled for 8 s | Look-ups and scans asked for a turn only after they had selected their series. Goroutine dumps showed about ten selections runnable at once on a store of three cores | `a17bb07` |
| In `TestBounded`, a query node of 96 MiB reached 108 MiB | Probably garbage: memory that is back in the pool is not yet collected, and Go's limit is soft. A large reservation now waits for a collection if it would pass the limit | `60bbab0` |

`huge-samples` later also crashed all three replicas of a shard, through a new window kernel that read the slot before a run whose first sample was late. `TestAnEdgeJustAfterALateFirstSample` holds that case.

## What it costs

The page cache now does the work that the heap did. In a cgroup of 1.25 times the limit, a store took some 80,000 major page faults during a 40 s burst, so a container needs twice the limit.
A merge needs free disk of twice the shard's index.

The bound is by accounting, and the kernel does not enforce it. An allocation that nobody reserves can still pass it, which is why every fault now samples each node's memory. [117](117-hold-the-memory-limit-on-a-busy-machine.md) found more of them.
