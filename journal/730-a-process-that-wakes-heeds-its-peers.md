# A process that wakes out of date heeds its peers

## Problem, and how we knew

A model that reviewed the open bugs froze a store, started its successor on an empty disk, cut off the third store and wrote. The frozen store then woke beside the third, and in 8 of 8 simulated seeds the shard went on without acknowledged writes.
The third store had met the successor and said so in every message, by its count of [exchanges of marks](148-prove-a-disk-current-by-marks.md). A replica that had joined ignored that.

[K25](bug-K25-a-machine-restored-with-its-memory.md), a machine that is restored with its memory, was listed as impossible to fix. Its proof has the third store stop at the moment of the snapshot. One that stops any later has heard the machine get further.

## Options

Only the chosen ones were built. The others were rejected by argument.

| Option | Outcome |
| --- | --- |
| Poll again if a peer's count rises under the same marks, as the review's sketch did | It misses a peer that has rebooted, whose count starts again |
| Poll again whenever a peer has other marks | Every reboot would stop both other replicas, and parting marks would be useless |
| **Poll again if the count is more than this process can explain.** That is 1 under a peer's new marks | Chosen |
| The peer notices a restored machine's lower position | A late message looks the same |
| **The peer repeats the highest serial that it has heard, and the process compares** | Chosen. No order of messages gives a serial that a process has not reached |
| Peers keep their counts on disk | It would cover the first case that is left below, for a sync before a reply and another file that can be old. Not built |

## Choice

[replication.md](../internal/replica/HISTORY.md#a-machine-that-wakes-out-of-date) has the rule. It adds four protobuf fields that 0.3.0 ignores, so it needs no cluster version. A store of 0.3.0 sends the count too, but no serial.

| Test | Runs that fail without the rule | With it |
| --- | --- | --- |
| `TestAReplacedMachineThatWakesLosesNothing` | 18 of 20 | 0 |
| `TestAMachineThatIsRestoredWithItsMemoryIsToldSo` | 10 of 12 | 0 |

The serial rises once in a tick in which the log was written, and not at each sync. So a restored machine that is alone cannot soon pass what its peers have heard, and the searches, which have no ticks, get no more states.

**Cost.** The late messages of a store's previous process can raise a count too, and the replicas then poll once for nothing. If a voter is away just then, they wait for it.

**What is left.** Both machines run at once, and the old one's only peer reboots. Or a machine was frozen in its first poll, before the peer had answered. Or the peer has heard nothing since the snapshot, which is K25's own test.

## Wrong guesses

We first took any word of a peer for its starting count. But a peer's first message to a new process is often written before it has heard that process, so the next one is one higher. A count is now a baseline only once the peer has answered.
`TestRestartsAreNotTakenForANamesake` holds ordinary restarts to that.
