# Begin a new history only with a store of every quorum

## Problem, and how we knew

A review lost acknowledged samples on real processes with both of the operator's commands, at `4b2dc28`.

- `fanout recover` on a store that was only cut off stayed armed until the link returned, and then forked a healthy shard: 27 to 46 samples lost in each of 5 runs.
- After a rollback, one store restored from a backup of the abandoned history had the best log, and erased what was written since: 4 runs of 4.

## Options

Only the chosen ones were built, so the tables have reasons and no numbers.

| `recover` | Why not, or why |
| --- | --- |
| Look for a leader in the step that forks, and let a request lapse | A partner that is between two leaders reports none, and then goes on committing with the third store |
| **The partners pledge to run no Raft, on disk** | The old history has no quorum left when its best log is read. It costs a round trip, and a partner waits if the recovering store dies in between |

| `restore` | Why not, or why |
| --- | --- |
| Restore only into a new cluster | The new cluster has the same hole: its topology is "new" to every backup of the old one, also a week later. A rollback would need new credentials too |
| An identity of the history in every report, and stores that refuse each other | A restored store would never become ready, and its peers could not restart without it |
| **A restored store has no log, and forks only with all its peers** | Alone, it is an empty disk, which replication already handles. A backup's configuration is never used, so one from the middle of a move needs no care |

## Choice

The last of each; [replication.md](../internal/replica/HISTORY.md#a-shard-has-one-history) has the rules. Both end in the same kind of fork, so a fork's term is the one identity of a history.
This replaces "restore as an old disk" in [088](088-back-up-files-and-restore-an-old-disk.md). `fanout recover` now needs its store to be running, and waits for the outcome.

The search of [039](039-search-every-placement-of-faults.md) now deals both commands, and a backup of another history as a fifth kind of disk. It refutes:

| Planted | From | Bound | Found after |
| --- | --- | --- | --- |
| A recovery forks beside a leader | three voters | `0,1,1,heal+recover` | 16,522 states |
| A recovery may leave out a quorum | a follower's move | `0,1,1,heal+recover` | 122,320 |
| One restored store rolls its shard back | three voters | `1,0,0,heal` | 22 |
| A rollback goes on in the backup's term | three voters | `1,0,0,heal+rollback` | 727 |
| **A store drops its tombstone**, which 039 could not find | a move back | `1,0,1,join` | 32,386 |

039 guessed right that the topology covers the tombstone's ground, as long as it names the new store. So the search now also begins where a shard has moved, and the topology wants it back.

## What failed

The search found two flaws in the first version of this design.

- A rollback gives its base a new term. A disk from before the backup had that index under the old term, was kept, and could never match its peers. Now a rollback keeps no log at all.
- Two of four voters are no quorum, so a recovery could leave them out. But they had not heard that the fourth was added, elected a leader as two of three, and committed
  (149,558 states into `0,1,1,heal+recover` of a move). Now at most one store of the electorate may be left out, and that search passes in 330,952 states.

With a restart, a split and a command together, `1,1,0,heal+recover` of three voters passes in 2,315,075 states, and `1,1,0,heal+rollback` of a move in 3,873,914.
**From two voters, `1,1,0,heal+recover` fails,** after 2,455,727 states: the one voter that knew of the fork loses its disk, and polls the one that did not. Only a poll that waits for a
silent non-voter would catch that, and then no store could restart beside a dead one ([037](037-repair-the-disk-then-run-plain-raft.md)). We left it; [093](093-ask-every-store-before-a-rollback.md) refuses such a recovery.
