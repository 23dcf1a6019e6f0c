# Apply a scrape as a row, and load what it needs in stages

## Problem, and how we knew

Applying a sample took 183 ns on each of three replicas, where a bare loop over the same memory takes 20 to 40. In a profile of `BenchmarkFleet`, no function had much over a tenth of it.
Each sample was decoded into a record of 96 bytes and judged by seven rules of time. It then looked up its page in three tables, twice in some, and in a map of HA state. It took an undo record of its own, and made four atomic stores, each of which waits for all stores before it.

## Options

`BenchmarkFleet` applies 64 scrapes of 330,000 series of `full`, in entries of 840. Old and new ran at once, on two cores of a shared AMD EPYC with a load of 20 to 60, so only ratios mean much. There, a load that misses takes 170 to 330 ns, and one of many independent loads 11 to 20.

The steps add up, and each is one run, with 15 series of each target. All have [the long head](871-pack-64-samples-into-the-head.md).

| Step | Apply, over the old build's |
| --- | --- |
| Rows, release stores and shared undo records, with the old prefetch | 0.83, 0.85 |
| A prefetch that touches nothing while it lists addresses, and loads in place of prefetch instructions | The loads take 0.89 of the instructions' time |
| Decoding straight into lists of ids and values; no branch on a value's kind; no touch of a column for a value that repeats; two lines fewer for each page | 0.55 |
| No HA state followed at cluster version 4; simpler tags | 0.44 |

The result, in ns a sample:

| Order | Old | New | Ratio |
| --- | --- | --- | --- |
| 15 series of each target, as by the plain hash | 366, 387, 365 | 160, 161, 178 | 0.45 |
| Whole targets of 6,000, as by windows | 297, 276, 305 | 127, 119, 143 | 0.44 |
| The first, spread over 16 queues as Prometheus does | 533 | 292 | 0.55 |
| The second, likewise | 351 | 159 | 0.45 |

Three real stores of a million series took 250 ns a sample to apply, and 133 after the third step. Of those, loads were 32, listing their addresses 16, the row's loop 39, decoding 19, and the entry's header and unusual samples the rest.

## Choice

- **A row** is consecutive floats of one time that have ids. `DB.AppendRow` takes them up to the first that is not the newest sample of an active series, or does not fit. That one goes the old way, and the row goes on. So there is one place for each rule, but for `admitsAny`, which a twin test holds to `admit`.
- **Release stores.** On amd64 without the race detector they are plain stores. Everywhere else they are atomic ones.
- **Series share an undo record** if they have the same time and the same previous record. Readers did not change. Entries end anywhere in a scrape, so the runs would crumble for good; records that the list has dropped therefore all count as one.
- **The set of series without an HA sender** is followed only until 20 minutes after the upgrade to version 4, when no sweep can need it.

## What failed, and what was not built

- **One undo chain for each page of ids,** with a mask in each record, saves 8 bytes a series. But a reader of one series would walk the records of 64, which is up to 64 times as many from a Prometheus with many queues. Not built.
- **One record for each series.** A series still has a tip, a span and an undo number, in three lists by id, and a slot. Spans outlive heads and are copied on write, and undo numbers are read by pins across cuts. In a row these lists cost under a line a sample together. Only scattered samples would gain.
- **Slots in the order of ids** would save the writer half a line a sample (est. 15 ns), and cost a wide read a miss or two for each series. The cluster reads about as many series as it writes samples, so they stay in the order of metrics.

## Wrong guesses

- We expected rows alone to halve the cost, as a prototype had. They saved a sixth, since the time went on misses that the prefetch should have hidden.
- `&page.list[i]` loads from the page's first line, to check for nil. So the old prefetch missed, one page after another, while it only meant to list addresses.
- Of 14 flaws that we planted, six got past the first two seeded tests. Five were in `admitsAny` or about idle series, where random samples are seldom the newest of their series. Each is now caught.
