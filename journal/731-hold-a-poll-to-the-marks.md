# Hold a poll to the marks, and keep receipts in shared memory

## Problem, and how we knew

[H19](bug-H19-remember-what-two-old-disks-lack.md) said that no store has a trace of what two old disks lack. A model that reviewed it saw that both stores of its own test still had their marks, and knew that their logs fell short.
Query nodes had two gaps of the same kind. One that was killed forgot its last second ([SM1](bug-SM1-remember-receipts-and-strong-reads.md)), and a new one believed a fork on one store's word ([HX3](bug-HX3-a-read-names-its-histories.md)).

## Options

| For the stores | Outcome |
| --- | --- |
| A log that is short of its mark counts as lost, as in the review's sketch | It also stops the shard beside a third store that has everything. And one mark beside a rebooted machine is not enough |
| Reports carry the marked position | A new field in a message that is hand-coded, and so a cluster version |
| **A replica reports its log as lost while no polled log reaches its mark, and passes on the commit that the mark knew** | Chosen. Both are fields that 0.3.0 already acts on |

| For a query node's receipts | Outcome |
| --- | --- |
| Wait for two reports and a sync | Tried before: a write's median went from 11 to 26 ms |
| A mapped file in the data folder | A store to it can wait for a busy or hung disk, under the lock that every query takes. Not built |
| **A mapped file in `--marks-dir`** | Chosen. `BenchmarkNoteAReceipt` takes 7 ns for each receipt, in three runs |

## Choice

[replication.md](../internal/replica/HISTORY.md#two-old-disks) has the rule. A store keeps each shard's last mark through repairs and restarts, and after the shard has left. It also takes the marks of a folder that a copy has replaced, as evidence against the copy.
On real processes, two copied folders beside a store that had lagged, and a query node with an empty folder, gave 503 until one latest folder was back. With the stores' marks gone, a query node that was killed right after a write refused the shard.

A new query node needs a second store, or another query node, for a history that an operator began. A child's history is not its root either, so a split is told from a fork by the number of ancestors.

**Cost.** Old copies of all three folders, put back on machines that have not rebooted, now need `fanout recover`. `fanout up` deletes its nodes' marks when it starts, so a copy of its whole folder still just runs. P25 has one exception.
A changed receipt, which takes a store that lies, now outlasts a query node's restart. `TestChangedMessagesCrashNoNode` showed that, and now restarts its query nodes without their shared memory.

**What is left.** Both machines reboot, and no query node remembers. `TestKnownTwoOldDisksOnRebootedMachinesLoseNothing` shows it.

## Wrong guesses

We first dropped a mark when its shard left the store. That lost the only trace against [H21](bug-H21-go-by-the-shards-own-stores.md)'s revived group, which was listed as impossible too.
The review expected seven tests to need a shard to go on from old disks. Eight stories did, and they now reboot those machines.
