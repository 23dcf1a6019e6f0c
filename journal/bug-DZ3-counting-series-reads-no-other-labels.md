# DZ3: counting series reads no other labels

**Showed.** In a test: with 500,000 series that have a few unique labels, and the copies of a store of 256 MiB, counting them by job and metric took 3.8 s of processor time, against 0.4 s at `6a3ff02`.
A shard that is near its limits does that in every `--series-idle-after`, on all replicas at once, and its writes wait meanwhile.

**Cause.** To find one label, a segment read all those before it. Unique values lie all over the file, so since [DX3](bug-DX3-two-changes-within-one-read.md) each cost the copy of a sector.

**Fix.** `View.Label` finds the name once in each segment, and then reads only a series' row and that value. The count takes 0.07 s. Grouping by labels uses it too.

**Test.** `TestCountingSeriesReadsNoOtherLabels`.

**Cost.** What must read those unique values stays slower than at `6a3ff02`, on the same data: a regular expression over them 3 to 4 times, all labels of every series 3 to 4 times.
