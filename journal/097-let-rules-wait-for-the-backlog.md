# Let rules wait for the senders' backlog after an outage, and then catch up

[107](107-remember-where-a-tenures-samples-are.md) mends several faults of this. [114](114-compare-each-sender-with-itself.md) replaces how a sender is seen to gain.

## Problem, and how we knew

While the cluster takes no writes, senders hold their samples back. The seal waits for them ([003](003-seal-waits-for-every-shard.md)), but rules did not.
A review saw true alerts resolve, `absent()` page, and recorded series keep a hole as long as the outage, though every raw sample arrived.

## Options

Three stores and two query nodes, with the default late window. Prometheus 2.42 scrapes one target every 5 s. One group records `count(last_over_time(x[30s]))` every second,
and has two alerts on the absence of data. Another alerts while the recorded series exists. One run each, side by side, by a script that is not in the repository;
`TestRulesWaitForTheSendersBacklog` is its short form.

| Outage | Option | Seconds recorded | False pages; false resolves | Rules current again after |
| --- | --- | --- | --- | --- |
| Two stores killed for 58 s | Do not wait (`4b2dc28`) | 14 of 77 | 1; 0 | 6 s |
| | **Wait, and catch up** | **101 of 101** | **0; 0** | 30 s |
| Both query nodes killed for 330 s | Do not wait | 13 of 347 | 2; 1 | 4 s |
| | **Wait, and catch up** | **407 of 407** | **0; 0** | 64 s |

Not tried:

| Option | Against |
| --- | --- |
| Run rules at the seal's pace | It moves as soon as the outage ends, before any sender has tried again. And after an hour's outage, alerts would be late for another hour |
| Wait while any sample arrives late | One sender that is always late would stop all rules |
| A fixed wait | Too long after a short outage, or too short for a sender that drains an hour's backlog |
| Infer an outage from how far the seal lags | A change of the late window looks the same, and a node that starts cannot tell when the outage ended |

## Choice

Each replica notes the last long stride of its seal's clock, and the feed reports it. So a query node that has just started knows of the outage that it was part of.
Nothing is added to the log or the checkpoint.

Rules stop when the news that every shard takes writes is 3 s old. An evaluation that the outage interrupts is repeated whole. Afterwards rules wait for half the outage's length,
between 20 s and a minute, for senders that back off. They wait longer, up to 10 minutes, while the feed's changes show a sender that gains on the clock by 5 s in 10.
A sender that is always late does not gain. The wait gives way to the seal, half a late window ahead of it.

The price is in the last column: new alerts are that much later after an outage. An outage of under about 8 s causes no wait, since it cannot be told from an election.
A sender that drains at less than 1.5 times the clock counts as always late.

## What failed

- The first version let rules read 5 s past the seal's clock. Between an outage's end and the entry that notices it, that let through evaluations up to 8 s into the outage. The tests on a fake clock caught it.
- Groups caught up each at its own speed. A group of alerts with few evaluations to make overtook the group whose results it read, and its alerts resolved. Now a group stays within 5 s of those that it may read.
- The least wait was 10 s. An HA standby's takeover is itself put off for that long after an outage, and it must then try again.
