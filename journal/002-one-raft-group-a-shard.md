# One Raft group a shard, one log a store, and a safe time for reads

## Problem, and how we knew

A pushed-down query reads one replica of each shard, so that replica must know that it is complete. It must know without
asking: with 300 shards, a read that waits for a leader waits for some election or straggler most of the time. And 300
stores may share one machine, where each message and each `fsync` is paid for out of the queries' cores.

## Options

How a replica knows. Only the last was built; the others were rejected on paper.

| Option | A read needs | What rules it out |
| --- | --- | --- |
| Leaderless quorum writes | two replicas, and their raw samples, to merge | no pushdown; a failed write flickers in and out |
| Raft, asking the leader on every read | a round trip to a quorum, for each shard | stalls for each election. Kept for `X-Read-Consistency: strong` |
| Raft, reading from a leader with a lease | the leader | the same stall, and a third of the cores |
| **Raft, with stamped entries** | nothing | |

How the log is written. Entries of 1 kB through three nodes in one process, with real sockets and `fsync` on one virtual
disk; three runs each, on a machine that was busy with other work. `go test ./internal/replica -run '^$' -bench Propose`,
at 8b4b805 and with one line of it removed.

| Option | One writer, ms an entry | 64 writers, µs an entry |
| --- | --- | --- |
| Sync after each event (`Node.loop` does not drain its inbox) | 0.68 to 0.70 | 434 to 466 |
| Group commit; the leader syncs, then sends (no early `send` in `core.round`) | 1.07 to 1.11 | 67 to 74 |
| **Group commit; the leader sends while it syncs** | **0.63 to 0.73** | **60 to 61** |

What an idle cluster costs. Envelopes are counted in the simulation (`-run Idle -v`). CPU is that of all 300 stores of
`fanout up --stores 300` with its query node stopped, over 10 s, once each, on the same busy machine.

| Option | Envelopes a second, each store | Cores |
| --- | --- | --- |
| Each store of a triple leads one of its shards (c0e5a25) | 17.2 | 2.9 |
| A repeated acknowledgement waits for the next envelope (4ae0d86) | 12.9 | not measured |
| **One store leads all of a triple's shards, on one beat** (8b4b805) | **5.3** | **1.8** |

An idle store then has 9 MiB of its own. All 300 were ready 2.8 s after a first `fanout up`, and 2.0 s after a second.

## Choice

The leader stamps each entry with its clock, and proposes an empty one after 500 ms without any. A replica that has
applied the entry stamped T has every write acknowledged before T: that is its *safe time*, and reads need nothing more.

- **Clocks.** Each envelope carries an NTP-like reading. A replica stamps and serves only while its clock is within 2 s
  of at least half the other voters', as followed on its own monotonic clock, so a jump shows before the next stamp. A
  replica with a wrong clock still votes and acknowledges. It can even win an election, since it may have the only
  complete log; it then stamps nothing and hands over.
- **Elections are timed outside etcd's library,** whose timeouts come from `crypto/rand`. Ours replay from a seed, and
  give each shard a favourite, so that leaders are spread over the zones and votes rarely split.
- **Entries stay on disk.** The heap has 32 bytes for each, and Raft reads them back through the page cache.
- **Snapshots are pulled,** from any sound peer. Raft's snapshot message only says that one is needed, so the leader
  keeps no state about a transfer.

Time until another store leads, the worst of 20 seeds, in simulated time (`-run Resume -v`):

| The leader is | killed, paused, cut off or mute | deaf | out of disk | on a wrong clock | sent SIGTERM |
| --- | --- | --- | --- | --- | --- |
| | 1.68 s | 2.75 s | 0.34 s | 0.10 s | 0.01 s |

It costs an entry and three syncs twice a second for each idle triple. Two wrong clocks that agree outvote the right one;
if they are ahead, the shard refuses to serve, once they are put right, until the present reaches their stamps. What
would reopen it: hundreds of shards a store, where idle groups should share one stamp.

## What failed

Raft's own quorum check looks at fixed windows, so two followers that stall for a little over one can depose a leader.
With 300 stores at a load average near 800, leadership changed about ten times a second, often to the same store. The
check is now a sliding 2.4 s, and a follower whose own ticks come late waits twice as long for its leader. With stalls of
up to 2 s on every store, ten simulated minutes had 7 elections before that, and none after.

## Wrong guesses

We expected messages to be the idle cost. Cutting them to under a third saved only 40%: on this virtual machine, waking
a sleeping Go process is dearer than anything it then does, and a store still wakes for ten ticks a second.
