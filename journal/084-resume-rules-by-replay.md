# Evaluate rules on the query nodes, and take over a group by replaying it

## Problem, and how we knew

A trial with real clients named the lack of rules among the things that would stop a team from switching. vmalert worked, but it is a second
system, it leaves `/api/v1/rules` empty, and it asks for each rule by itself, so the stores cannot tell a rule from a dashboard.

Evaluating a rule is Prometheus's library. What is left is where a group runs, and what happens to `for` and `keep_firing_for` when its node dies.

## Options

Only the chosen ones were built, so this table has reasons and no numbers.

| Where a group runs | For | Against |
| --- | --- | --- |
| A lease in shard 0's log | one owner at a time | rules stop while that shard has no leader, which is when alerts matter |
| Every node evaluates every group | no handover | twenty times the work |
| **Rendezvous hashing over the nodes that each one hears** | nothing to configure or agree on | two nodes that cannot hear each other both evaluate |

Two owners are harmless because a group's times depend only on its name and file. Both write the same samples, which count once.

| Its alerts' state | For | Against |
| --- | --- | --- |
| Prometheus's `RestoreForState` | in the library | it restores only alerts whose condition holds now, so it drops one that `keep_firing_for` holds; and it skips a `for` under its grace period |
| Send the state to a second node after each evaluation | exact | lost when both restart; and the library has no way to put an alert into a rule |
| **Read `ALERTS` and `ALERTS_FOR_STATE`, and repeat the last evaluations with no effect outside** | no state but the samples; survives a restart of all nodes | a takeover evaluates each rule once more, and a rule with active alerts once for each interval of its `keep_firing_for` |

## Choice

The last of each. A new owner also begins 15 s back, so recorded series have no gap. `TestRulesGiveWhatPrometheusGives` kills and restarts the owner
of a group with chained rules, and requires every sample that Prometheus's manager writes without a fault, and no other.
Where a new owner begins has since changed, in [098](098-hand-a-group-over-by-its-progress.md).

Prometheus sends nothing for a rule that fails, so Alertmanager resolves its alerts after four minutes. Here the last good evaluation's alerts are sent
again. The price: a node that is cut off from the cluster, but not from Alertmanager, keeps its alerts firing after the new owner has resolved them.

## What built-in rules cost

The aim was a third of the CPU that the same rules take through the HTTP API. **We measured about two fifths,** and four fifths on a saturated machine.

    fanout-lab seed --dir DIR --dataset medium --history 3d
    fanout up --dir DIR --memory-limit 512MiB --query-memory-limit 2GiB --rule-files 'RULES/*.yml'
    fanout-lab write --dir DIR
    fanout-lab load --dir DIR --rate 0 --rule-rate 417 --writes none --fault none --warm-up 4s --duration 66s --checks 0 --seed 7
    fanout-lab rules --dir DIR --seed 7 && cp DIR/rules.yml RULES     # in place of the load

There were 30 stores and two query nodes, at about `3596a9d`. CPU time is that of all nodes over 60 s, from `/proc/PID/stat`, less 20 s of writes alone:
1.27 cores for the rows marked A, and 1.40 for B. The nodes had 20 of 32 cores, shared with other work. Each row is one run.

| 25,000 rules a minute | Load average | Cores, less the writes | CPU for each rule, ms | Time to the result |
| --- | --- | --- | --- | --- |
| HTTP (B) | 48 | 3.96 | 9.5 | p50 7 ms |
| HTTP, on the saturated machine (A) | 173 | 1.82 | 4.4 | p50 74 ms |
| **Built in** (A, B) | 60, 76 | **1.45, 1.64** | **3.5, 3.9** | a group's mean, 0.2 s |
| Built in, lingering 500 ms in place of 50 (B, a trial build) | 47 | 1.45 | 3.5 | a group's mean, 0.5 s |

The built-in rules also write their results, which the HTTP rows do not. None was missed and none failed. We take it that a saturated machine makes HTTP cheaper because requests
queue up and leave together. The longer linger gains nothing that these runs can show: the 200 rules that are due on a node in one second already share their messages. A store's profile is flat.
With 300 stores, messages are a larger part of a rule's cost ([076](076-batch-jobs-and-run-tiny-ones-at-once.md)), so the ratio may be better there; we have not measured it, nor with a zone paused.

## Clocks and memory

An audit found two faults in the first version.

**It slept by the wall clock.** After a jump that was corrected, groups waited for as long as the jump had been, and said nothing. Before the node noticed its wrong clock, a rule could run at a
future time, store a wrong sample for good and resolve its alerts. The shards' clock alone would not do either: after a real correction backwards it is the one in the future. So rules go by the
earlier of the two, and alerts are valid from the later. The price is that after a lasting correction forwards the rules lag by the jump, and after one backwards they fail for as long,
until all stores are restarted. `/api/v1/rules` warns of both.

**What a group kept between evaluations was in no budget.** With 30 groups that alert on `up == 0` and 10,000 targets down, a query node of 128 MiB reached 295 MiB. Now a result's memory is reserved before the
library sees it, from a third of the node's pool, and the same run peaks at 79 MiB. The price is that most of those 30 groups fail. Only growth is reserved, so a group that fits goes on working when the budget is full.

## What we did not take from the library

Its concurrent evaluation runs all rules without dependencies first. A rule that reads the output of a *later* rule can then see this evaluation's
value, where one by one it sees the last one's. So batches are runs of neighbours, of which none reads another in either direction.

## What failed

- A new owner began 15 s back, and also left out evaluations that were over 15 s late. So it could skip the very evaluation that it had rebuilt the state for,
  and an alert began a second late. Now any evaluation that this node left out makes it read the state again.
- When a group left the files, its owner saw that another node still had it, and gave it up without stale markers. That node was about to drop it too.
- Firing alerts were kept under their rule's name and labels. Two rules that shared those overwrote each other's, so one that failed could lose its alerts.
