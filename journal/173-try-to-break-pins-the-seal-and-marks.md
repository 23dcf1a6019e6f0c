# Go by what the seal goes by, and report it with its index

This changes parts of [146](146-hold-the-seal-for-refused-senders.md) and [147](147-trust-a-clock-once-a-sender-agrees.md).

## Problem, and how we knew

We read pins, the seal, restart marks and the upgrade from 0.1.0 for holes, and then tried new cases on three stores and three cores.

| Hole | How it showed | Fix |
| --- | --- | --- |
| A sender was compared with the query node's clock, and the seal goes by the stores' | All nodes restarted 3 h ahead, and one query node was set right. Current samples got 400 after 76 s | Compare with each shard's clock and its stores' wall clocks |
| A silent store counted as agreeing with the shard's clock | All clocks had been set right. Two followers paused for 3 s, and one entry put the seal 3 h ahead | It counts as last heard, if that is earlier |
| A replica reported its seal after each entry, and its index after each batch | By reading, and in a unit test. A read could go by the seal, and be pinned before writes behind it | Both come from one entry |
| Only a new shard's first leader trusted its clock | With that leader cut off at once, a test that needs a moving seal failed in 3 of 10 runs | Followers take the trust from the log |
| Finishing the upgrade ended the hold for its own downtime | In a unit test, the seal passed a sender that paused for a minute | Version 2 inherits the hold |
| A 503 for the web config's rate limit held nothing | By reading | It holds the seal |

## Options

| Question | Rejected, by argument | Why |
| --- | --- | --- |
| Which clock must a sender agree with? | The shard's alone | It never goes back, so the seal would never move again |
| A silent store's clock | Always as last heard | A dead store's clock that was ahead would go on counting |
| The seal and the index | Hold the seal back until the batch ends | The machine would have to keep a seal for each entry |

## Choice

The fixes above cost one small allocation for each entry. Entries of version 1 keep their rules, so until the upgrade is finished, a late window under 70 s can still pass a sender.

## What did not break

Each is one run.

| Case | Outcome |
| --- | --- |
| 14 pairs of equal expressions on the tiny build, beside new series, late samples, histograms, backfills, and stores that were paused, killed and emptied | 18,059 differences and about 890 evaluations of rules were all 0. No query failed or began again |
| 23 million samples out of order in 70 s, into stores of 128 MiB | All 146 differences were 0, with 5 restarts of a query. Memory peaked at 100 MiB, as in 0.1.0, which got 34 of 242 wrong |
| A sender 29.9 s late in a window of 30 s, with two stores paused in turn | The header trailed the window by at most 36.3 s |
| A disk reverted in place after a run under a symbolic link, or without marks; a log without its tail | The store waited for its silent peer. With its own log it did not |
| 0.1.0 killed under load three times, with about 2 million samples, twice with a store far behind | Each replica by itself counted every acknowledged sample |

## What is left

A query can outlast the undo list at all four of its pins. That took stores of 128 MiB, 380,000 samples a second out of order, and `quantile_over_time` over all of them
at 241 steps: 2 of 53 got 503, and one 429. At 1 GiB none began again, though one ran for 16 s. Beside a backlog or a backfill in order, none of about 1,300 queries began again, at 128 or 512 MiB.
The error names the flag, so we left it.

## Wrong guesses

We expected the holes in the undo list and the cache. All of them were where two parts meet.
