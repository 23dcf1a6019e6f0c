# Run rules 30 s behind, on strong reads, after the groups that they read

## Problem, and how we knew

Rules read the present, as Prometheus's do. But Prometheus commits a scrape at once, and remote write spreads it over several queues and seconds.
Behind a real Prometheus with 50 targets, 102 of 140 recorded values of `sum(rate(count[1m]))` differed from the same query asked later, and with four queues all 140 did. The worst was off by 3.9%.

The aim: a recorded value equals its query asked later, while no sender is over 30 s late. An offset is needed for that, and is not enough.

## Options

| To see a sample that was acknowledged just before the evaluation | Result |
| --- | --- |
| Ordinary reads, as before | A replica may lag by 4 s, and a cached step be stale for 3.5 s, or 20 s under load. The promise would hold only for senders under 26 s late |
| A strong read for each rule (not built) | Two fragments for each rule, and no fusion |
| Wait until the feed's safe time has passed the evaluation (not built) | No messages, but every rule waits for a tick and a poll, against a promised p99 of 1 s |
| Catch up, as clients' reads do (not built) | It gives up after 200 ms by design, so it promises nothing under load |
| **Strong reads that share rounds of read indexes** | One round runs at a time, and a read joins the next. Rules are still fused |

| To see another group's result for the same time | Result |
| --- | --- |
| Wait only after outages, as before | Groups that are due together race |
| **Always wait, for up to 30 s** | Across nodes the reader is late by up to a hello, which is 1 s |
| Wait without a bound | A group that is always slow would hold its readers' alerts back for good; an existing test forbids that |

## Choice

The two bold rows. Rules without a subquery no longer use the cache, which could only have shared an equal subexpression within one tick.
Groups that read each other and are due within 5 s still race. No order of whole groups is right for them; waiting rule by rule would reopen this. [186](186-stagger-groups-that-record-from-each-other.md) changes that.

`TestEachRecordedValueIsWhatItsQueryGivesLater` runs a real Prometheus with four queues, a sender that is 29.4 s late, a chain of three groups and a subquery. No value differed.
The fault checker now demands every sample that was acknowledged before an evaluation was due, where it allowed 5 s, or 30 s under a fault.

## What the new default would have broken

- **A late window of 30 s refuses a result that is 30 s old.** The default now counts only up to the window less 20 s, which leaves time for a group to move.
- **An upgrade would have read the last 30 s twice.** An alert that had just begun would resolve and fire again. A group now passes over sample times that it has read.
  That pause must not count toward `for` either, or a condition of 42 s fires an alert with `for: 1m`. Moving `activeAt` would do, but users can see that, so an alert stores a sixth time instead.
  A cluster of 0.1.0 was stopped 8 s after four conditions had changed, and started on this build: no sample was missing, `activeAt` stayed, the brief condition never fired, and nothing was logged as a conflict.
- **The wait for a backlog went by sample times.** The first 30 s of evaluations after an outage ran at once, though a sender that was 25 s late had delivered none of their samples. It now goes by the times of evaluations.
- **After a clock's correction, alerts read 30 s before the first sample at the new time.** They now wait for the offset too.

It still costs this: a series that is recorded every 5 minutes is outside the lookback for 30 s of each interval. A smaller offset for such groups would give wrong values instead.

## Wrong guesses

Reading a local source's progress directly, without waiting for the next hello, seemed harmless. It let a reader see a renamed group's progress before its beginning, and record a 0. The first news now comes by the hello.
