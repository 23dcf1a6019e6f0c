# Sweep with fresh seeds

The sweeps of the fault checker from before `b2dd656`, newest first. **A review then found about 150 bugs that they had all missed,** so read them as a record of what such
sweeps can and cannot find. [Entry 178](178-check-the-promises-from-a-record.md#the-sweeps-of-the-fault-checker-newest-first) has the sweeps since.

**At `5677425`, an auditor who wrote none of the system found no wrong, stale or partial answer, but found promise 8 broken.** Seven of the faults passed with fresh seeds (84,000 answers). So did 18,000 answers under
pauses, kills and surges, and 822 across a backfill. What broke is among [the known issues](../test/known/README.md), or mended since: refusals for memory that come late or hit rules, late 429s, and a recovery of up to 26 s. Once, a
request got 429 and not 503, 2.5 s after its shard was lost. Cold starts, and partitions during a surge, were not audited.

**From `ead8803` to `2a21096`, an auditor who wrote none of the system ran 33 of the faults, 47 times in all, and none broke a promise:** 8.2 million samples and 430,000 answers, on one busy machine.
The slowest answer took 3.3 s and the slowest write 2.8 s. One more run, of a first draft of `rules`, demanded answers where [a 503 is documented](../docs/reference.md#errors): with two replicas and a query node dead at once.

Scripts outside this repository found what the checker had missed. Rules stopped after a jump of the wall clocks, and kept alerts outside any budget (mended in `3596a9d`). OTLP, `parse_query`,
`status/tsdb` and `/federate` took nodes of 128 MiB to as much as 430 MiB (`a381c0a`). A subtraction magnified the last bits of a long window past 1e-9 (`db65bb0`). Two findings were still open at `543494e`:

- An OTLP request with a job of 60 KB and 20,000 points took a query node of 128 MiB to 130 and 133 MiB, in two tries of twenty.
- If a node has no room to take over a group's alerts, that group's recording rules stop too. That has since been mended.

The rest of this page describes earlier commits. The replication protocol, the evaluator and the stores' queue have been replaced since.

**At `7887131`, an auditor who wrote none of the system found no violation.** Each of the 33 faults ran three times (released, released with the herd, and tiny with
the herd), with the two late windows in turn and seeds from 25000 to 25098: 47 million samples and 1.2 million answers. The slowest answer took 2.9 s and the slowest write 4.7 s. 25,000 fuzzed queries passed too.

That commit changes a few lines in `samples`. The larger sweep was just before it, at `0a00e09`, by another auditor, on virtual machines of 8 cores with two runs each. Every one of the 33 faults ran at both
late windows, with `--hold 35s` and seeds from 24000 to 24197: 95 million samples and 2.4 million answers. **None was wrong, stale or lost.**

| Build and traffic | Runs | Violations |
| --- | --- | --- |
| as released | 66 | none |
| as released, `--herd 600` | 66 | none |
| [tiny](../docs/internals/testing.md#the-tiny-build), `--herd 600` | 66 | none |
| both builds, with half of all reads strong, under `laggard` and three faults that were not kept: a quorum lost again and again, a leader's log damaged beside a restart, and `fanout recover` | 8 | none |

In the released build the slowest unexcused answer took 2.1 s, the slowest write 4.0 s, and the slowest 503 for a lost shard 1.5 s. A starved cluster can
[take longer](008-hedge-on-silence.md#what-it-costs). In an earlier sweep `lossy-zone` once held a write for 5.03 s; its likely cause is [mended](essay-slow-leaders.md#a-loop-that-hangs-cannot-report-it).

Two sweeps before it, with three runs on each machine, were cut short by bugs that [the simulation](../docs/internals/testing.md#replication) found. At `04b06ec` none of 157 runs failed. At `a08a638` **one of 93
did:** in `flicker`, seed 23158, on the tiny build, 110 queries took over 10 s. The host was taking half of that machine's CPU, which is the likely cause; nothing was changed for it.
That seed passed at `0a00e09`, and so did `two-down`, seed 13125, which had failed at `bab1f6a`. Neither pass proves much, since a seed does not repeat the scheduler.

Four planted bugs were each caught. Two were in a cache of partials that stores no longer have: an entry that outlives a late sample, and one that outlives a change of its join's build side. The others were a cache that takes touched steps for
clean (all by the herd), and a backfill that does not wait for a dropped store (by `retire-minority`). A fifth, stores that ignore a strong read's read indexes, was
caught three times of three by `laggard` on the tiny build. **The released build hid it** in four runs, since there the replica that gives a read index nearly always answers too.

On six machines, a store and a query node were partitioned off together for 95 s, while the rest replaced that store and told neither: no violation in 25,000 answers.
Much earlier, nine stores and two query nodes, each on a machine of its own, went twice through partitions (of a zone, one way, and with a query node
on the small side), power loss of a zone and of everything with unsynced writes dropped, the same with one zone lagging, and a
machine replaced by an empty one. One run had each late window; the first was before the fixes below, and the second before the
last of them. **No violation** in 3.4 million samples and 49,000 answers; the slowest write took 2.0 s.

None of these sweeps of real processes saw a wrong answer or a lost sample. Testing found these; [journal 022](022-depose-a-leader-that-limps.md) has numbers for the first ones:

| Found by | What went wrong | Fixed in |
| --- | --- | --- |
| any kill of a leader | clients were told its seal, which its followers could not vouch for: 503s until the election | `8946acf`, `b5eb5ac` |
| `hide-leader` | a leader that only its followers could reach blocked writes and the seal for good | `2a202fd` |
| `stragglers` | one pause passed for overload, and doubled the time to elect: writes waited 6 s | `2a202fd` |
| `full-disk` | a strong read waited for its shards one after another, and took over 10 s to fail | `2a202fd` |
| `lossy-zone` | a leader on trickling links kept the lead; one query node's bad link stalled its writes | `6251f7f` to `ad49e3a` |
| `lossy-zone` | a write sat in TCP's back-off; a deposed leader won again; one late tick hid bad links for 15 s | `f0387c3` to `b01fa3d` |
| `three-down` | a query that had waited for another's work counted a lost store's silence again | `6e312ff` |
| any restart | where ephemeral ports start low, a dead node's port was taken | `c16a2d6` |
| `make test` on two cores | a query got 503 for up to 300 ms after its replicas were ready again | `2efc796`, `1582ec2` |
| `move-crash` | a retired store that stopped as soon as it was empty held up backfills for 35 s | `e0a305f` |
| the simulation, seed 2410 | while a shard moved in two zones, an emptied store believed the incoming learners and voted twice in a term: **acknowledged writes could be lost** | `2252544` |
| `two-down`, `full-disk` | strong reads of a shard without a quorum filled the queues while they waited, and other reads got 429 or timed out | `bab1f6a` |
| `two-down`, seed 13125, on the tiny build | three heavy queries timed out, probably behind strong reads that had lost their quorum after getting their read indexes | `68d1f15` |
| the simulation, seed 58911 | one damaged log passed for two, and the shard asked for `fanout recover` | `4d4482c` |
| the simulation, seed 61921 | a learner that had not heard of its promotion had the best log, and the shard never elected a leader | `a08a638` |
| the tests of `samples`, once | a reader beside the writer could see a series' newest samples without some just before them, all written during the read | `7887131` |
| the simulation, seed 83807 | an emptied incoming learner asked two of three other voters, and not the leader that had just dropped one of them: **acknowledged writes could be lost** | `0a00e09` |
