# The journal

The journal says why Fanout is as it is. It is history, and [the docs](../docs/internals/architecture.md) describe today.

Each numbered entry has one decision: the problem and how we knew, the options with their numbers, the choice, what failed, and what we guessed wrong.
Each topic lists the decisions in force first, then those that were replaced, and then measurements and essays. A new entry needs a line in its topic; a test checks that.

| Topic | Begin with |
| --- | --- |
| [Placement and skipping](topics/placement.md) | [Make windows the default, and keep a triple's leaders together](932-make-windows-the-default.md) |
| [HA pairs](topics/ha-pairs.md) | [The rule for HA groups](700-the-rule-for-ha-groups.md) |
| [Replication and disks](topics/replication.md) | [Repair the disk first, then run plain Raft; and make a silent voter a learner](037-repair-the-disk-then-run-plain-raft.md) |
| [Recovery, restores and backups](topics/histories.md) | [Keep two histories apart, unless one has provably ended](112-keep-two-histories-apart.md) |
| [Leaders and slow links](topics/leaders.md) | [Replace a silent leader between ticks, on the followers' own evidence](850-replace-a-leader-between-ticks.md) |
| [Splits and moves](topics/growth.md) | [Split a Raft group by a change of its configuration](201-split-by-a-change-of-configuration.md) |
| [The seal and the clocks](topics/time.md) | [The seal waits for every shard, and catches up gradually](003-seal-waits-for-every-shard.md) |
| [Settings, retention, deletion and the bucket](topics/retention.md) | [Keep cold days in a bucket, behind stubs](970-keep-cold-days-in-a-bucket-behind-stubs.md) |
| [The write path](topics/writes.md) | [Name a series by its digest, and gather a leader's proposals](080-name-a-series-by-its-digest.md) |
| [Chunks, blocks and tables](topics/storage.md) | [Store each series as seekable runs, with differences in bit planes](010-series-major-runs-of-bit-planes.md) |
| [Scans and kernels](topics/scans.md) | [Run every operator over small batches of rows, at both ends; delete the fused scan and the memo](055-run-every-operator-over-small-batches-of-rows.md) |
| [Exact answers](topics/exactness.md) | [Sum exactly, so that order cannot reach the result](005-sum-exactly.md) |
| [The cache](topics/cache.md) | [Cache steps until a write touches them](016-cache-steps-until-a-write-touches-them.md) |
| [Asking the stores](topics/scatter.md) | [Hedge on silence, and take the hedge back](008-hedge-on-silence.md) |
| [Overload and memory](topics/overload.md) | [Admit work on the query node, by a window that the stores' delay opens and closes](108-admit-work-on-the-query-node.md) |
| [Rules](topics/rules.md) | [Run rules from one replicated record, and let files only propose](740-run-rules-from-one-record.md) |
| [Tenants, limits and security](topics/tenants.md) | [A tenant is a hidden label in storage, and a scope everywhere else](285-a-tenant-is-a-hidden-label-and-a-scope.md) |
| [Clients, imports and deployment](topics/clients.md) | [One parser for each kind of value, which refuses what has two readings](155-one-parser-for-each-kind-of-value.md) |
| [Upgrades](topics/upgrades.md) | [One cluster version, in every entry](130-one-cluster-version-in-every-entry.md) |
| [Benchmarks](topics/measuring.md) | [Measure everything against a whole, slow first version](004-the-baseline.md) |
| [Tests, audits and layout](topics/testing.md) | [Give each fault cores of its own, and keep `make test` quick](782-give-each-fault-cores-of-its-own.md) |

[Open bugs](topics/open-bugs.md) and [closed ones](topics/closed-bugs.md) have an entry each. Some 440 that were found before the first release are told in the essays instead, which you can search for an id such as D2.
Commit `f3fbc21` has a file for each of those.

## Older words

Older entries use words that the code has since dropped.

| Then | Now |
| --- | --- |
| `eval` | `query/root`, `query/shuffle`, `store/scan`, `promql/operator` and `promql/upstream` |
| note | annotation |
| side | build side |
| piece | task |
| dear | expensive |
| barrier, mark | read index |
| track; stretch; basis; grace | cache entry; extent; version; staleness |
| flight | a call that several requests share (singleflight) |
| borrow | peer fill |
| round, convoy | coalescing of calls |
| shelf | fragment cache |
| census (before entry 290), sizing up | cardinality estimate |
| allowance; on trust | cap; sent without knowing its size |
| gate, governor, a query's lane | admission control |
| wave | limit on fan-out |
| roster; newcomer; leaver | configuration; incoming learner; a removed replica that has not acknowledged its removal |
| boot; grave | incarnation; tombstone |
| floor; bedrock | the log position at which a replica rejoins; the highest known commit |
| era (of terms); a rule group's heir; a leader's heir | band; deputy; claimant |
| favourite; limping | preferred leader; gray failure |
