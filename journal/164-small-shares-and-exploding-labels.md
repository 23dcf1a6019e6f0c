# Memory that is fixed for each shard, or grows with each value, is now bounded

## Problem, and how we knew

Three stores of 128 MiB with 400 shards reached 189 MiB under plain writes of 60,000 series, because each head took a slab of 512 KiB.
Beside a runaway of 310,000 series, `status/tsdb` got 422 on such stores, because it kept every distinct value.

## Options

Peaks of the largest store, on three cores of a busy machine. One run each, unless a range is given.

| Option | Result |
| --- | --- |
| Small slabs for all (not tried) | A million series would need 8,000 mappings |
| Touch a slab's pages only when they are used (not tried) | Transparent huge pages could fill them anyway |
| Slabs of a sixteenth of the head's share | Chosen. 400 shards: 100 to 101 of 128 MiB, and 187 of 256 |
| The same with 1,000 shards | 151 of 128 MiB, and 210 of 250 |

## Choice

Slabs follow the share, and the sketches of the limits on series start as maps. A store with under 256 KiB for each replica refuses to start.
It does not check again when a new topology gives it more replicas.

The count of labels takes 1/64 of a query's memory. When it is full, it forgets the rarer half of the values of its largest labels. Their sketches of distinct values stay whole,
so the report names the runaway label. It took 0.9 s. Counts of a label with thousands of values can now be too low.

## What failed

The counter first sized itself by its own account, which in a store is a scope with no limit. Its unit test passed, and a real store still gave 422.
