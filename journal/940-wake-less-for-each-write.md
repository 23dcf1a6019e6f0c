# Give every node timer slack, and hold senders from ten requests a second

This answers [891](891-what-a-sample-costs-with-all-changes.md), and changes [079](079-let-an-idle-store-sleep.md) and [851](851-shorten-the-round-and-send-a-convoy.md).

## Problem, and how we knew

A whole sample took 0.93 of 0.3.0's CPU, though each of its parts had become much cheaper. The aim was 0.6.
We profiled the real processes with `perf`, and read each thread's time from `schedstat`. The machine is a virtual AMD EPYC, and was shared with builds and tests.

- **Rounds were off.** Senders are held from two requests a round. When the round fell to 150 ms, that rate rose from 10 to 13 a second, and `medium` sends 12. So the query node sent 37 batches a second, where 0.3.0 sent 16.
- **Go's monitor thread took a sixth of all CPU:** 340 ns a sample on the query node and 480 on the stores, of 4,800. It naps for 20 µs at a time while its process is awake, and here a nap costs about 20 µs.
- The passes for huge pages took about 50 ns. Nearly all of that was the kernel interrupting the other processors, also for pages that were huge already.

## Options

These are ns a sample, on `medium` with three stores. The first three rows ran side by side, once, for 30 s. Their totals were lost in the noise of flushes.

| Option | Monitor thread: query node, stores | Switches a second | A small read's median |
| --- | --- | --- | --- |
| The kernel's slack of 50 µs | 309, 513 | 2,730 | 3.0 ms |
| 250 µs | 236, 388 | 2,360 | 3.0 ms |
| 1 ms | 157, 318 | 1,920 | 3.0 ms |

| Option | Result |
| --- | --- |
| **500 µs, and holding from ten requests a second** | 0.77 of 0.3.0, side by side for 60 s, and 21 batches a second. The two were not timed apart |
| **One request for a run of huge pages; one reading of the clock in `monotonic.Now`, not two** | About 2% each, by the profile |
| Slack for the monitor thread alone | Not built. Another thread's slack takes a capability, and the monitor starts workers, which would inherit it |
| Raw system calls on sockets, which do not wake the monitor | Not built. While it sleeps nothing is preempted, so a scan could hold up writes until the next timer |
| Send a new commit index only with the next round | Not built. It would save about 160 ns (est.), but followers would more often be behind a read's pin |
| Run a tick early when the loop is awake anyway | Not built: about 45 ns (est.), and lateness is measured by the ticks |
| A cache from label bytes to digests on the query node | Not built. Decoding is 370 ns of 2,500, and a node of `full` sees all 150 million series, at 64 bytes each |

## Choice

A thread inherits its slack, and the runtime starts its monitor before `main`. So a node that lacks slack starts itself again, once, in the same process. `fanout up` gives it beforehand.
A timer can be 0.5 ms late, and so can a thread that would take over a goroutine from a busy one.

Side by side with 0.3.0 for 270 s, a quarter of `slice` on six stores with windows took 2,521 ns a sample against 3,470, in one run.
Two clusters of each build then took `medium` side by side for 240 s: 2,417 and 2,344 ns, against 3,258 and 3,312. **Both come to about 0.73.**
Data was in memory, and the spans cover a quarter of the new build's period of flushes, and nearly all of 0.3.0's.

**The aim of 0.6 is missed.** Of a store's 1,520 ns in one profile of the quarter of `slice`, applying and the leader's look-ups took 490. The rest goes by rounds and ticks: Raft's loop 340,
the scheduler and its monitor 300, and sockets 210. A store wakes about 30 times a second, with cold caches, and none of the loop's own functions has over 2%.

Two designs could close the gap, and neither was built. One log for a triple's three shards took 0.72 of the stores' CPU in a prototype.
And if a leader sent a round's entries only after its own sync, a follower would know them to be committed once it had synced too. That spares each follower a wake-up in each round, but changes a rule that every repair relies on.

## Wrong guesses

891 guessed that fewer writes waited for rounds. That was true of `medium`, but larger fleets were still held, and the monitor thread cost as much in 0.3.0.
The whole of `slice` does not fit four busy cores: its 7.5 million new series at once left requests timing out for 30 s, and we gave that run up.
