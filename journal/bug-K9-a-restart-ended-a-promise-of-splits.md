# K9: a restart ended a promise of splits

**Found** by a model that read [341](341-split-only-with-most-stores.md).

**Showed.** A hand-over is cut short, the stores that promised restart, and other splits are then accepted. The two sets could never be united.

**Cause.** The promise was only in memory.

**Fix.** A node saves it in `promised-splits` before it answers.

**What stays.** A node whose disk refuses that file keeps the promise in memory until it can save it, since a new topology is how a full store is relieved. Two changes without splits can still both be taken across a partition, which a higher version mends. Nothing checks files that an operator copies.

**Cost.** One synced file on each node for a hand-over with splits.

**Test.** `spread.TestAPromiseOfSplitsDoesNotLapse`, which now reloads the promise from the disk, with one node out of reach.
