# Rule on whole scrapes of an HA group, and sweep

This replaces [095](095-elect-a-sender-for-each-series.md). [136](136-find-a-targets-labels.md) says what a target is, and [137](137-carry-ha-pairs-through-the-upgrade.md) covers the upgrade.

## Problem, and how we knew

Each series had its own election, on its own shard. A shard sees a few series of each scrape, so it could only guess whether a standby's new series replaced one of the
elected sender's. A healthy pair therefore counted twice when a state label flapped. Each election also took 384 bytes, so stores of the documented size refused a third of a pair's series.

## Options

**Answers.** Both builds were told the same 30 stories of `ingest/story_test.go` (seeds 100 to 102 of each of its ten kinds, at 15 s), through two routers and three real stores.
A story lasts 15 minutes, and has eight lasting targets, six of them with states that flap, and pods that are replaced.

| | Spells of counting twice | Spells of mixed senders | Stories that read as no one sender | Gaps over a takeover | Steady samples stored, of those due |
| --- | --- | --- | --- | --- | --- |
| Elections (`f3fbc21`), 3 healthy stories | 35 | 36 | 3 | 0 | 1,805 of 1,800 |
| **Rulings**, the same | 0 | 0 | 0 | 0 | 1,800 of 1,800 |
| Elections, 27 stories with a sender's fault | 252 | 347 | 27 | 0 | 16,116 of 16,200 |
| **Rulings**, the same | 0 | 0 | 0 | 0 | 16,057 of 16,200 |

**Cost.** A pair wrote 200 targets of 500 series every 2 s, in requests of 2,000 samples from 40 targets, to two query nodes and three stores. All shared three cores with the
sender, on a machine that was busy with builds. The three builds ran in turn, three times, for 20 s each after a warm-up.

| | Elected sender, p50 (ms) | p99 | Standby, p50 | Query nodes (cores) | Stores (cores) |
| --- | --- | --- | --- | --- | --- |
| Elections (`f3fbc21`) | 8.9, 9.7, 10.2 | 20, 42, 20 | 8.8, 9.2, 9.7 | 0.26, 0.24, 0.26 | 0.72, 0.69, 0.75 |
| Rulings, each through the log | 16.6, 18.4, 19.3 | 36, 393, 37 | 10.5, 11.1, 12.8 | 0.29, 0.28, 0.31 | 0.66, 0.61, 0.70 |
| **Rulings that reach ahead** | 10.0, 12.5, 10.1 | 18, 30, 28 | 4.2, 5.0, 4.5 | 0.30, 0.29, 0.30 | 0.35, 0.35, 0.37 |

The middle row is the chosen code with the result of `Book.Lookup` ignored in `Replica.Rule`. With 25,000 targets, a book takes 1,543 bytes of heap and 370 of checkpoint for each
(`TestABookTakesWhatItIsCharged`), and a look-up takes 390 ns a claim (`BenchmarkLookup`).

Not built: a cache of verdicts on query nodes. It would save the call to the leader, but behind a load balancer a node rarely holds the latest turn, so it needs a way to push renewals.
Nor was a deciding shard for each target: a request would call hundreds of leaders, and they would not agree on the preferred sender.

## Choice

One shard's log divides each target's sample time into turns. A turn reaches an interval and 5 to 10 s past its last scrape, and verdicts are final. So the leader answers
from committed state with no Raft round, even if it has just been deposed, and logs what it heard afterwards. Query nodes hold no state, so losing one loses nothing.

| Beside the rule | Why |
| --- | --- |
| A sweep's markers stand 1 ms before the new sender's scrape | They cannot conflict with a part of it that comes late, so a sweep need not know when a scrape is complete |
| Sweeps stay in the deciding log until done, and shards' leaders write their markers as ordinary samples | They outlive any node, and `Apply` makes no selection |
| The sender that wrote first is preferred, and takes targets back | By name, a pair whose second server starts first would change hands while healthy. With no taking back, each fault would leave the group split for good |
| Failed scrapes have turns of their own, which yield to any scrape that succeeded | A target that is down reads as one sender and needs no Raft round, and still keeps nobody out |
| The interval is measured within one series, the one with the least hash | With timestamps of their own, the steps between a target's samples are milliseconds |

It costs a longer takeover, because a turn cannot be taken back: up to 47 s at an interval of 15 s, against 35 s. A series that only the standby has is no longer stored, nor
is the content of a stuck queue whose sender dies. When a real Prometheus with four queues was killed, a count over its targets
was wrong for up to 22 s in 5 of 12 runs, as an incomplete last scrape would make it. The one run that was traced was right again at the takeover. One leader answers all of a group's calls; a group that outgrows that would reopen the cache.

## What failed

- **Confirming an interval by any two equal steps.** Two outages then passed for it, even beside a shorter step, and the turn reached minutes ahead. In stories where all senders have
  faults (`cluster/ha/book_test.go`), 19 of 7,539 targets had too long a gap. Each shorter step now asks for two more equal ones. Three remain, in which such outages were still confirmed.
- **Judging promptness by any sample.** Series with their own timestamps always look late, so a federated target took 13 minutes to go back.
- **Turns alone, for timestamps ten minutes old.** The new holder's samples fall into the dead holder's turn. `trail.go` keeps them.

## Wrong guesses

- The hash that places a series seemed fit to tell series apart. It leaves out the metric's name.
- A dropped scrape seemed to stay dropped. Its own sender's later turn could grow over it, so such scrapes are now recorded, and come before the turns.
