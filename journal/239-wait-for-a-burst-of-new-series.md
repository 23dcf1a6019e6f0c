# Wait a moment for a burst of new series

## Problem

A million new series took 22 s and 79 µs of CPU each, on four cores, with the changes of [236](236-read-labels-only-when-a-write-needs-them.md) to
[238](238-flush-full-slots-into-the-short-block.md). Merges were 61% of a follower's profile, applying 20%, and flushes 14%.

A selection reads a head's new series one by one, so a head was cut at each sixteenth of growth. Each quarter of growth then merged the whole index. That
merge hashed every key, and did all its work twice, since its tables lay in working files that have no checksums.

## Choice

- A head with many new series waits 5 s for more, unless it has 65,536 or the shard has doubled. Compaction waits as long after such a cut.
- A merge has its tables in memory if the heads' share has room. It then runs once. It hashes sixteen keys at a time.
- A replica hashes a new key once and looks it up once, where it did so three times and twice.

Together they gave 10.6 s and 39 µs. They were not timed apart. [240](240-what-a-sample-still-costs.md) compares the result with the old build.

It costs a new selector up to 65,536 keys to read in each shard, about 4 ms (est.), for 5 s during a burst.

## What remains

Flushes, merges and applying now take about 30% each. A flush of the index alone, with no block, would save a quarter. But a manifest would then have to leave out
segments that the layout has.

## What failed

The tables first lay on Go's heap, and the benchmarks' figures are of that build. Five minutes after the burst, one look at a store in each of those runs found 344 to 473 MiB, against 238 to 245
for the old build. Two runs on another machine settled at 260 to 300, and the cause of the difference was not found. The tables are now mapped, and given back at once, which took the peak there from 432 to 293 MiB.

A look-up can work out a row's id where no id is missing, and so save a cache miss. Two tests then showed that a leader no longer noticed damage to those ids.
See the commits "Prefetch look-ups in every segment, and spare them the load of an id" and "Read a row's id in a look-up again".
