# The seal waits for every shard, and catches up gradually

## Problem, and how we knew

A past window can be final only if remote write is refused behind some time: the *seal*. But a refusal is a 400, on which
a sender drops the samples for good. So the seal must never pass samples that are late only because we could not take them.

Nearly every request touches every shard, and a sender repeats its oldest request until it succeeds. One shard without a
quorum therefore holds back its samples for *all* shards, while the healthy ones go on ticking.

## Options

`small` on 6 stores with `--late-window 30s`, under `fanout-lab write`. Two stores of one triple got SIGSTOP for 60 s, so
half of the shards had no quorum. One run each, side by side on a shared and heavily loaded machine, at commit 80a72cd.
The losers are each one changed line of `internal/shard/seal.go`, and were not committed.

| Option | Samples refused, of about 572,000 | Seal back in step after |
| --- | --- | --- |
| Each shard follows its own clock (`clock := stamp`), and catches up gradually | 78,641 | about 22 s |
| It waits for every shard, then jumps (no stride counts as a stall) | 119,954 | under 3 s |
| **It waits for every shard, then catches up gradually** | **0** | about 22 s |

In the last run, `Fanout-Sealed-Through` trailed the clock by 87, 80, 75 ... 36, 31, 30 s, read every two seconds after SIGCONT.

Not tried: one Raft group that owns the seal. It would be a second kind of group, and each shard would still have to put
the seal in its own log, to order it against writes.

## Choice

The seal is part of each shard's replicated state. Query nodes already poll every store, and pass on the least safe time of
all shards, *P*. A leader puts the newest *P* in each entry, and the seal's clock is the lesser of the entry's stamp and
*P* + 3 s. The seal trails that clock by the late window. When the clock jumps, the seal gains on it at twice its speed, or
faster if that is needed to be in step within three quarters of a window.

Because the log alone decides:

- Replicas agree whatever their clocks and flags. The late window, retention and the series limit travel in the entry.
- A write that timed out and commits later is judged by the seal at its place in the log, so it cannot surface behind one
  that has been shown.
- A sample behind the seal is first looked up. If the same bits are stored, it is a resend and succeeds.

It costs a dozen bytes in each entry, and the seal stands still while no query node runs. A sender must drain its backlog
faster than the seal gains: at twice real time after a stall of up to three quarters of a window, and faster after a longer
one. A promise to be in step later than one window would ease that.

## Wrong guesses

Waiting looked like the important half, and the gradual catch-up like polish. Waiting and then jumping lost *more* than not
waiting at all: the first tick after the stall sealed the backlog on every shard, before the sender's next try.

What clients are told of the seal has since changed in [042](042-report-a-seal-late-and-bound-it.md), and the clock that it trails in [043](043-give-each-shard-a-clock.md).

This was later changed by [146](146-hold-the-seal-for-refused-senders.md).
