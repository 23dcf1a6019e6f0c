# Elect an HA sender for each series, in its shard

[135](135-rule-on-whole-scrapes.md) has replaced this. This replaced [081](081-divide-sample-time-among-ha-senders.md). [107](107-remember-where-a-tenures-samples-are.md) lets a tenure be split.

## Problem, and how we knew

A 202 must drop only duplicates. A review showed, on real processes, that a group's tenures dropped much else. A healthy pair at an interval of a minute
lost a target for good. Of a backlog of 240 scrapes, 40 or 16 were stored. A sender that got only 400s stayed elected, unrelated senders silenced each other, and
an import stored nothing and reported success. In each case a sample was dropped because its *group* had an owner, though its *series* had nothing.

## Options

Each rule was given the same 3,000 healthy and 3,000 troubled stories of `drawStory` (in `store/shard/elections_test.go`), with 7,539 series in each set. Intervals
are 1 s to 5 minutes, and there are two or three senders. In a troubled story senders are down, miss targets, and keep backlogs, and each series has its own delays. A series
*breaks* if it lacks samples for over 30 s and two scrapes while some were delivered. The rules ran alone, in a throwaway test.

| Option | Healthy: broken | Takeovers | Troubled: broken | Takeovers |
| --- | --- | --- | --- | --- |
| Tenures of a group, by arrival (4b2dc28) | 97 | 154,674 | 4,650 | |
| Tenures of a group, in sample time alone: the rule below, with one list of tenures for all series | 0 | 128 | 2,880 | 28,948 |
| **Tenures of each series** | 0 | 744 | 0 | 51,256 |

The last also broke none in 60,000 stories of each kind, and no healthy series changed hands more than twice. No rule for a group can do that, since it cannot know that the elected
sender lacks one target, or that one of its queues is stuck. Answering 503 until it knew would stop the standby for good. That variant was not tried.

`BenchmarkApply` on 330,000 series, three runs in turn on a busy machine, in ns for one scrape of one series:

| | 4b2dc28 | Now | Longest entry now |
| --- | --- | --- | --- |
| No HA labels | 139 to 157 | 142 to 150 | 23 to 41 ms |
| A pair | as above, since only one sender's samples arrived | 502 to 592 | 72 to 79 ms |

## Choice

**A sample is dropped only if another sender has a stored sample at most one reach before it, or 5 s after it.** The reach is the scrape interval and 5 s, and at least 15 s. So the
promise holds by construction, and query nodes decide nothing: claims, rulings and their cache are gone. A takeover leaves at most two scrapes and 5 s, or one and 15 s. What the old sender delivers later fills that gap.

It costs a pair twice the traffic and the log, and 256 bytes of reserved memory a series. Series of one target may be with different senders for a while. If stores come to be bound by the writes of pairs,
the entry could leave out what the leader already knows to be a duplicate.

| Beside the rule | Why |
| --- | --- |
| The interval is the shortest step of any sender, until a longer one comes four times running | an outage must not pass for an interval |
| Only a confirmed interval joins samples into a tenure | a tenure is never split, so a hole inside one could not be filled |
| A stale marker is in no tenure | it would keep the standby out for a third scrape |
| After an outage a takeover gets 503 for 10 s, unless the seal is near | `ha-pairs` demands that no series changes hands because the standby tried again first |
| A failed entry's changes to elections are undone | the second try must decide as other replicas did |
| Over the limits, a series forgets its oldest tenure | a late sample may then be stored twice, but none is lost |

The rule cannot keep the promise for a sender whose first three samples lie two equal outages apart, before any other has been heard: that looks just like a long interval.

## What failed

- **Two places for the senders' last times, taken in turn.** Three senders at 5 minutes pushed each other out before any had made a step, so the interval was never learned, and all three were stored. The first place now sticks.
- **Learning from resends.** A request with two samples, an outage apart, confirmed that outage as the interval when it came twice. It broke 2 series of 75,000.
- **A map from series to election.** A pair took 840 to 1,300 ns, and sorting for a checkpoint made the longest entry 160 to 240 ms. They now lie in pages by id.

## Wrong guesses

- 081 ruled this out on paper for its traffic and its state, without asking what a group's decision does to one series.
- 300 stories seemed enough. They passed with both of the first two failures.
