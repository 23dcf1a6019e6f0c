# Read a pair by stretches, and merge by the rule only where the leader's copy is not even

**Problem, and how we knew.** Each HA sender's samples are now stored, and a pure rule says which of them a query sees. A prototype had shown that decoding both copies makes a pair's week about 100 times slower than a lone sender's.
Selections, pins, tables, look-ups and native histograms all assumed that a series is one stored id.

## Where the copies become one series

| Option | Outcome |
| --- | --- |
| A table of all families in each shard, kept by the writer | Not built. It needs memory for every series in retention, where an idle one takes 2 bytes today |
| Find a copy's relatives by their digests, at each read | Not built. It needs a list of all senders and groups, and an estimated microsecond for each |
| Pass the families to every method of the reader | Not built. Labels, iterators, volumes and `Borrow` would all have changed |
| **A kinship for each selector, kept beside its selection, and a view for each selector that carries it** | Chosen. Operators still see ids and a view. A first selection reads the labels of each copy in its window |

A look-up of labels asks about few of its candidates, so it selects their families one by one, until that has cost as much as joining all would.

**The spelling of `le`.** One series that is named by the leader at each step would equal no set of samples, so Prometheus could not judge it. One fixed spelling would change what a healthy pair of Prometheus 2 reads as.
So each sample shows in its own sender's spelling, and a takeover by the other version looks like one server's upgrade. A series without a sender never counts as a rival, or sealed history would depend on whether a window reaches a copy.

## What a read costs

Milliseconds of CPU for `sum by (region) (rate())` over 3,000 series, scraped every 15 s. Each is the least of 12, in two runs on a busy machine:

    go test ./internal/store/scan -run None -bench 'Pairs$' -benchtime 12x

| | Week, from tables | Hour | Instant |
| --- | --- | --- | --- |
| A lone sender | 6.2, 6.6 | 2.8, 2.8 | 1.2, 1.2 |
| A group of one sender | 6.9, 7.7 | 2.8, 4.2 | 1.3, 1.6 |
| A healthy pair | 8.6, 9.5 | 5.3, 5.5 | 4.3, 4.6 |
| One takeover, in the window | 32, 47 | 37, 39 | 38, 39 |
| A takeover each day | 183, 210 | 23, 28 | |
| One scrape in 1,000 fails | 364, 439 | 6.4, 7.8 | 3.0, 3.1 |

A healthy pair takes 1.4, 1.9 and 3.8 times a lone sender's CPU, where the aim is 1.1. Each place at which the leader's copy is not even costs a series about 5 to 12 µs more, if a step's window has it.

| Step | What it gained by itself |
| --- | --- |
| Stretches, found from the headers of chunks | The healthy rows. Without them every sample goes through the rule |
| A copy's table lists its even parts, behind two bytes that were spare | A pair's week reads tables. One bit for a whole table was not tried: one restart in four days would clear it |
| The rule allocates nothing, and begins at the last calm minute (`pairs/calm.go`) | Together: daily takeovers 753 to 281, failing scrapes 2,155 to 561. Not measured apart |
| A sender that has the only copy, and leads, is read as a plain series | The second row, also when its scrapes fail |

With nothing kept, in a shard of 100,000 series (`-bench PairsUnkept`, one run, ms):

| | Lone | Pair |
| --- | --- | --- |
| A count of all series | 63 | 311 |
| Label names | 0.1 | 0.3 |
| 500 metric names | 0.5 | 9.3 |
| A list of 20,000 series | 13 | 60 |

Shards without copies cost what they did. Ten cases of `BenchmarkFragment` took 0.88 to 1.02 times as long as at `40ef03ef`, but for the join, which took 1.2 times in that run and 0.86 in another. `BenchmarkFresh` took 1.00 to 1.03 times.

[721](721-let-a-copys-table-carry-the-merged-one.md) then closed much of the gap, for weeks and for instant queries.

## What failed, and wrong guesses

- We expected takeovers to be the dear case. Failed scrapes are worse, since each series has its own.
- A run of native histograms remembers that it continues the one before, by that one's time. Two vmagents scrape at equal times, so a standby's run could claim to continue the leader's and hide a reset. A merged run is now always compared.
- `FuzzCopies` found that the first version of the rule remembered for ever that a run had lasted, so a window's answer depended on where its samples began.
- A matcher of the replica label is no filter: without it the selector has other series. Shared rows and subtotals left such matchers out, and a join on the shards assumed that the label is hashed. The planner now knows those labels.
- A copy can have the same labels as an older series on another shard: [HR1](bug-HR1-a-stored-label-becomes-a-replica-label.md).
