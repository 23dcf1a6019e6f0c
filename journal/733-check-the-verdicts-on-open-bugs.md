# Check each "impossible" and each "no bug"

## Problem, and how we knew

A model that reviewed the open bugs outside HA pairs called some impossible to fix, and others no bugs. The same review had found that several earlier proofs ignored evidence that a node has. So a second model read each verdict against its journal entry and its test.

For "impossible" it asked whether the two runs look the same to every node in reach, also when the story's times are moved. For "no bug" it asked which promise covers the behaviour. It ran no Prometheus, so what Prometheus does is the review's word.

## Verdicts that failed

| Id | Verdict | Why it fails | Outcome |
| --- | --- | --- | --- |
| K25 | impossible | The proof has the third store stop at the very moment of the snapshot. One that stops later has heard the machine get further | Fixed for that case ([730](730-a-process-that-wakes-heeds-its-peers.md)) |
| H21 | impossible | A machine that has not rebooted had a mark of the shard until it left | Fixed for that case ([731](731-hold-a-poll-to-the-marks.md)) |
| E5 | no bug | The mean is inside 1e-9, but a comparison with it keeps other series than Prometheus does in any order | A limit. Only a pass over all values on one node has Prometheus's last bit, and P10 forbids gathering them |

## Impossible

[The fault model](../docs/fault-model.md#what-fanout-does-not-survive) has each argument.

| Id | What was checked besides |
| --- | --- |
| A frozen machine | It has no evidence until a message arrives. From then on it acts on it |
| H3 | Marks may still name the first root. But emptying the folders and running `init` is also how anybody starts afresh, and no disk is left to save |
| H9 | One clock that stays ahead is also what a correction looks like before it has reached every machine |
| K2, R16, R18 | In each, the other run is a dead zone, a dead sender or dead peers, for which a promise demands the opposite |
| K38 | Only Alertmanager could refuse the late request. The end is repeated, so the alert ends again |
| K33, K55 | The bytes that were meant and those that were not are the same |
| S20, K49 | Outvoting a liar takes four replicas. A rollback can follow any last check, and loses nothing |

## No bugs

Their tests now hold Fanout to the behaviour. K43's is deleted, since the rolling upgrade's test has a changed function too.

| Id | Why |
| --- | --- |
| A7, Q9 | The sample is not yet due under promises 2 and 3 |
| H12 | The two answers differ only outside the shorter retention, which promise 3 leaves out |
| K28, K29 | Nothing was acknowledged, and the 400 is promised. A sender that stays over its rate must lose something, and any window has an edge |
| K43 | No release has changed a function's result |
| RD3 | The held copy is a write whose sender has had no answer, so it may be stored |
| DX2 | A limit that is passed loses nothing |
| OH1 | Promise 1 asks for Prometheus's errors too |
| UW3 | The operator deleted the series, the source keeps them, and the import says what it left out |
| R19, RU4, K37, RV7, LF2, RX5 | Prometheus does the same or less |

## Wrong guesses

We expected the weak verdicts among the "no bugs". Two of the three were among the proofs, and both had the flaw that the review had found in H19's: a test whose timing leaves out the evidence.
