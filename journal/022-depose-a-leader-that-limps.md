# Depose a leader that limps, and test the checker with planted bugs

## Problem, and how we knew

The first sweep of `fanout-lab faults` (480 runs) found no wrong answer, but several ways to fail with two sound replicas of every
shard. [128](128-sweep-with-fresh-seeds.md) lists them. Most had one fix. Partial packet loss did not: TCP backs off,
so a lossy link is never silent for long but falls ever further behind, and every timer here waited for silence.

## Options

`fanout-lab faults --fault lossy-zone --hold 35s`, at both late windows, on shared four-core virtual machines. A run fails if a
write waits over 5 s or a query fails. Each row adds to the one before, and was measured once: differences of two or three are noise.

| | Failed runs | Commit |
| --- | --- | --- |
| Only silence counts | 5 of 20 | `049a216` |
| Writes go by way of a follower; a leader that lost its quorum keeps out for a while | 15 of 80 | `6251f7f` |
| A message over 1.2 s late is no sign of life | 15 of 120, 3 with failed queries | `f8e4444` |
| The seal waits for the second replica; a store with 300 ms round trips to both peers hands over | 7 of 120, writes only | `d8dce18` |
| It steps down instead, since a handover crosses the same links | 4 of 120, writes only | `ad49e3a` |
| Route writes by a probe's round trip rather than by silence | not tried | |

## Choice

All of them. A store ignores slowness while its own ticks are late, so an overloaded machine does not shed its leads, and it steps
down only for a peer that is fit, so a cluster that is slow all round keeps them. A zone over 300 ms from both others will not lead.
Elections on a busy, healthy cluster would reopen this, and a saturated one has since shown 40 to 180 a minute. [023](023-hedge-writes-and-give-way-sooner.md) takes up the failures that were left.

## What failed

- Keeping a deposed leader out for a minute: the simulation wants leads back in place within 40 s. It is 20 s.
- Marking connections only during a cut. After a gap in tracking, some packets seem to have passed later cuts, so the marks now last.

## Wrong guesses

We took a clean run to mean a sharp checker. Then we planted eight bugs in the product, and random queries caught only two
of them every time. Backfill kept emptying the caches, and few questions fell where a sample had just become due. Now backfill
comes in bursts, and each late sender has a cache keep the place first and asks again when the sample is due.

| Planted bug | Fault | Runs that caught it, before | After |
| --- | --- | --- | --- |
| a restarted replica asks one peer | `old-majority` | 3 of 3 | |
| the seal does not wait | `three-down` | 3 of 3 | |
| a strong read skips its barrier | `cut-leader` | 2 of 7 | 4 of 8 |
| a stale replica answers | `minority` | 0 of 4 | 8 of 8 |
| a replica behind the seal answers | `old-majority` | not tried | 2 of 4 |
| the cache never ends its grace | `kill-store` | 0 of 3 | 4 of 4 |
| the cache gives grace to backfill | `kill-store` | 0 of 3 | 2 of 4 |
| the cache gives grace behind the seal | `pause-zone` | 1 of 3 | 3 of 12 |

So one run can miss a narrow race, and only a sweep at both late windows says much.
