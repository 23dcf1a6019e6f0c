# A second reading of the record, the changed tests and the promises

**Problem.** Placement, skipping and the new write path changed some 60 existing tests, and each author judged its own changes. So a model that wrote none of them read the difference from `1fa74800`.
A verdict is from reading, unless it says what was run.

## The record of rules

It got 30,000 random stories, with up to four nodes, two tenants, bad and unreadable files, and nodes that go down. No proposal failed to settle, and nothing waited once the live nodes had the same good files.
Good releases that overtook each other never ran a rule twice or nowhere. The stories found [RR1](bug-RR1-a-nodes-own-rule-file-waits-for-ever.md) and [RR2](bug-RR2-bad-releases-in-a-row.md).
With those fixes, three stores and two query nodes went through two renames at once, a kill, a file of 40 MiB, a broken link and files of their own. Each rule was listed once at every step.

## Tests

| Change | Verdict |
| --- | --- |
| K57's test got a query node that keeps asking who leads | An easier workload. The old one is back beside it, with its seed and limit. It stalls for 3.1 s, and for at most 4.2 s on eight seeds |
| The tests of censuses switch summaries off | Nothing then tested both together, as a real cluster has them. One test now does |
| The drawings of HA pairs have slow series, so their seeds give other stories | The old stories were run, and pass. The model changed with the rule, so it is no independent judge of that change |
| The search of replication has no pings and no timers | As strict as it was, but it never reaches `takeover.go`. Only the simulation does |
| The tests of pings were replaced | Stricter. Each old case has a successor |
| The test of a cut log gives its store 409 MiB | As strict, for the same bound and workload. With the same flags, a store's log is now 2.5 times as long |
| The tests of a full undo list keep series from sharing a record | The same assertions. None fills the list with shared records |
| The pacer's round of 100 ms, the race test of prefetching, a digester's copy of its key | Each went with its code. The digester's callers in `ingest` and `index` keep their keys |
| All others | As strict, or stricter |

## Promises

None became weaker with the default placement, `hash`. But a deleted series' hash stays an hour longer, and the log takes more disk and longer to replay. With windows:

| Promise | What differs from 0.3.0 |
| --- | --- |
| P38, P14 | A new series or a backfill needs a leader of each shard that could have it, and a new job needs shard 0's. The manual of placement lacked the first, and has it now |
| P48, P50 | A restored or recovered shard serves only once other shards have leaders |
| P1 | A series can be on two shards after all disks of one have gone back unannounced, which is outside the fault model |
| Deleting | The hashes of a tenant, a job and a namespace stay for good |

Under any placement, a query node's summaries and what it has found in them are charged to no pool (P29).

## Cluster version 3

Sequences, compressed entries, summaries, rows and the new fields of replies all wait for version 4. A census never skips shard 0, so a fragment's flags stay as they were. Batches that leave together are the same calls as before.
Query nodes of different builds do not evaluate for each other.

A cluster of the real 0.3.0 took 3.9 million live floats, native histograms and 2.4 million backfilled floats, as one zone and then all were replaced by this build. All nodes were killed, and went back, forward, and in part back again with one empty disk.
Counts and sums were right at each step, and range queries gave the same bytes. In a second run, 0.3.0 took over a log of 161 MiB with 400,000 series, was ready in 5.6 s, and had every sample.
