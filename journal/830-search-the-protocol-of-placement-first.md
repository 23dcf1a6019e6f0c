# Search the protocol of placement before building it

## Problem, and how we knew

With windows, a series has a candidate shard in each generation of its job, and query nodes race to begin it. A series on two shards is a wrong answer, and so are kin on two shards.
The protocol had only been reasoned: shards adopt rows from those who write to them, "absent" is a promise, and labels go only where all candidates agree.

## What the model found

[The model](../internal/ingest/route/model_test.go) has 12 places, two keys, three query nodes with old rows and layouts, and a bag of messages that are lost, repeated and delayed.
It widens, splits, deletes, expires, seals, changes the setting, closes a tenant, and restores a shard or the table. After each of 1,000 steps it checks that kin share a candidate,
that no acknowledged sample is lost, and that no deleted one is back. A run takes about a millisecond.

Each rule can be left out. The table has the first seed that then fails. Those marked were missing from the first design.

| Rule | First failing seed | Missing |
| --- | --- | --- |
| Ask all candidates, unless they are one shard | 0 | |
| A shard adopts the row before it says absent | 0 | |
| A batch carries the shortest row of its series | 3,010 | yes |
| Ask again after a split | 39 | |
| A split goes by a candidate in the parent's range | 14 | |
| Only the table says that a key has no row | 136 | yes |
| Once a key has gone without a row, rows begin with the ring | 0 | |
| A deleted series counts as kin until its tombstone ends | 45 | yes |
| A split gives that grave to one half | 190 | yes |
| Going back raises an epoch, which voids what nodes were told | 89 | yes |
| A table that has gone back begins rows with the ring | 105 | yes |
| A shard that has gone back merges doubles | 457 | |
| It also gives up the graves of kin that are elsewhere | 54,769 | yes |

With all of them, 30,000 seeds pass (`go test ./internal/ingest/route -route.model-seeds 30000`). Most of the gaps were seen while the model was being written, and it then confirmed them.

## Options for deleted series

Only the shard that deleted a series has its tombstone. If the series is born again on another, a late copy of the deleted samples is stored there.

| Option | Outcome |
| --- | --- |
| Do nothing | A deleted sample comes back |
| The query node carries the tombstone to the new shard | Passes 40,000 seeds, but only with two more rules: see below. It needs a second kind of question, with labels |
| **A grave keeps the deleted series' shard its home** | Passes. The tombstones, the fence of held-up requests and exemplars all work unchanged. It costs 8 bytes for each deleted kin, until the seal has passed |

## Choice

Graves, and the rules above. `TestRoutersAndShardsKeepKinTogether` holds real routers and stores to the same checks, on the fake clock, with pairs, exemplars, grants and imports.

The model leaves out quotas, which only delay, and has one shard go back at a time.

## What failed

Carrying tombstones failed at seed 3,295. A node skipped the newest candidate, which had been an older one too and held the tombstone. With that mended, it failed at seed 3,754 unless a shard
refused an old row even beside kin. With graves, 15,000 seeds find no need for that rule. Shards keep it, since one rule for all births is simpler.

## Wrong guesses

- We put seed 3,295 down to a paused batch, and added a rule for that. The seed still failed. The rule was needed, but for another seed.
- We expected the real test to find races. In about 80 seeds it found none, but it did find a panic: after a restore, a hint named a generation that the row no longer had.
