# Let query nodes bridge the moment in which a restored shard learns of windows

## Problem, and how we knew

A restored or recovered shard [catches up](822-merge-doubles-before-serving.md) only once it knows of rows, so that a cluster without windows pays nothing. That left two gaps, which their author had reasoned out and not tested.

1. A shard from a backup of before the first windows serves until it hears the settings. `TestABackupFromBeforeWindowsShowsNoSeriesTwice` then counted one series twice, in one of its four cases: shard 2, restored together with shard 0.
2. Each shard that was ever restored stops serving when windows begin. `TestAClusterThatWasOnceRestoredBeginsWindowsWithoutFailingARequest` got 503 for plain reads, strong reads and label names. Its writes were retried, and passed.

## Options

Only those that were chosen were built.

| Gap | Option | Verdict |
| --- | --- | --- |
| 1 | A restored shard always asks shard 0 first | It changes restores in clusters without windows, and shard 0 may have gone back too |
| 1 | The query node goes by the cluster's settings | Those are shard 0's, so it misses the very case that failed |
| 1 | **It goes by whether any shard reports rows** | Chosen. A read can meet a double only if the shard with the other one is heard |
| 2 | Shard 0 marks all shards as caught up before it begins windows | No pause at all. But `upgrade --finish` would need a second step that waits for every shard, and an epoch against query nodes with rows of a lost table |
| 2 | **Reads wait, as they do for a split** | Chosen |

## Choice

Each replica reports whether its settings have rows, and whether it has gone back without catching up. If any has the first, a query node reads none that has the second. Reports of a history that the node has left do not count, so a cluster that is restored whole to before its windows is read as ever.

Reads wait for such a shard for 8 s from when the node first sees it, which is as long as a write waits. After that they fail at once, since a recovered shard may wait for an operator.
A store that closes a shard under a read declines it as after a split, and the query node hears the stores anew.

## What is still open

A catch-up of over 8 s fails requests. It reads all of the shard's labels, and a restored shard 0 needs a leader of every shard. It has not been timed on hundreds of stores.
