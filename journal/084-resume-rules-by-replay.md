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

Prometheus sends nothing for a rule that fails, so Alertmanager resolves its alerts after four minutes. Here the last good evaluation's alerts are sent
again. The price: a node that is cut off from the cluster, but not from Alertmanager, keeps its alerts firing after the new owner has resolved them.

## What we did not take from the library

Its concurrent evaluation runs all rules without dependencies first. A rule that reads the output of a *later* rule can then see this evaluation's
value, where one by one it sees the last one's. So batches are runs of neighbours, of which none reads another in either direction.

## What failed

- A new owner began 15 s back, and also left out evaluations that were over 15 s late. So it could skip the very evaluation that it had rebuilt the state for,
  and an alert began a second late. Now any evaluation that this node left out makes it read the state again.
- When a group left the files, its owner saw that another node still had it, and gave it up without stale markers. That node was about to drop it too.
