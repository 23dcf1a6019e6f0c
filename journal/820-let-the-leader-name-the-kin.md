# Let the leader find kin, and name one in its entry

## Problem, and how we knew

With windows, a shard in an older generation must take a new series only if it has kin: series with the same key and hash. It must also tell a query node whether it has any.
The index finds series by digest or by label, and not by hash. A wrong "no" puts kin on two shards, and replicas that answer differently number their series differently.

A stored series that gets no samples costs 2 bytes of memory, and a shard may have millions. So a set of all hashes would be several times what the shard needs today.

## Options

Only the last was built. The others' costs are estimates.

| Option | Verdict |
| --- | --- |
| Each replica keeps a map of hashes, for keys with a closed generation | 12 to 24 bytes a series on all three replicas, which cannot be given up under pressure. It must follow expiry, deletions and splits exactly, and making it stalls `Apply` |
| A table of hashes in each index segment's file | A new format, 8 bytes of disk for each series, and 0.3.0's segments would need another way all the same |
| Select by all the hashed labels | No memory, but each question must carry full labels, and costs an intersection of postings in each segment |
| **The leader searches tables that are derived from the segments. Its entry names one kin by id** | Chosen |

## Choice

A table has one job's rows of one segment, in pieces of 32,768, sorted by the upper half of their hashes. Segments never change, so nothing is ever invalidated. A hit is checked against the labels and against the set of living series.
Tables live in the cache that the store already has for columns, so they are charged and can be evicted. Series that are not yet in a segment are scanned by their signatures.

`Apply` only checks that the named id still exists. If the kin were deleted in between, the series is turned back, and the query node asks again. So followers never search, and how a replica came by its state cannot matter.
The same list of findings carries the leader's verdict on quotas. The counts behind those are also made by whoever asks: `Apply` only copies the bitmap of active series once a period.

`BenchmarkFindKin` and `BenchmarkNewSeries` in `internal/store/shard`, on two cores of an AMD EPYC that other tests were using too:

| | |
| --- | --- |
| 100 hashes among 500,000 series of one job, half of them there | 0.15 ms |
| The same the first time, or with no room in the cache | 65 ms |
| Memory | 8.0 bytes for each series of a job that is asked about, on the leader |
| Counting 500,000 active series by key | 140 ms, once a period, and not while a write waits |
| A new series on its leader, by the plain hash, in three runs | 4.0, 3.7 and 2.6 µs |
| The same in an open window with a quota, in turn with those | 5.2, 4.3 and 4.7 µs |

So a new series in an open window is not free, as we had wanted. In a profile of the last row, the leader's screening was 8% of the CPU with the flushes, and the replicas' check of the place about 2%. Samples of known series pay nothing, and neither does a cluster without rows.

A series stores no place. A split takes the oldest generation that falls into the parent's range. That stays the same as the row grows, so each replica can work it out in the background at its own moment.

## What failed

- **A quota counted records, and not series.** OTLP names a series once for each point, so one series with 360 points filled a quota. A model that measured reads found the same flaw in the query node.
- Crowded series' labels enter the log although nothing is stored. Leaving them out means renumbering the receipt. It was not built, and nobody has measured what it would save.

## Wrong guesses

We first let a sender with a shorter row create a series beside its kin. The protocol's model showed that such a batch can miss a tombstone in a later generation. Now it creates nothing.

## The model's writer lacked a rule

`TestKinStayOnOneShardAmongRacingWritersSplitsAndDeletions` failed now and then, since it walked a map and so did not replay. With other seeds it put kin on both halves of a split in 26 of 466 runs.
A writer had been told "no" by a shard that had both of a series' candidates. Another began kin there, and the split gave those to the older candidate, while the first writer went on to the newer.
A query node cannot do that, since its `route.Permit` ends when the shard that it is for splits. The model's writer now has that rule: those 26 seeds pass, as did all of a second run of about 390.
