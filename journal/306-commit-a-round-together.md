# Commit a round together, and hold steady senders for it

This adds to [195](195-give-each-leader-a-turn-in-every-round.md).

## Problem, and how we knew

On `medium` with three stores, `perf` gave 4.5 µs a sample between flushes. About 2.0 went by samples. The other 2.5 were Raft, syncs, messages, waking threads and polls.

Each request became three entries there. On `full`, six query nodes send at a leader's turn, but the leader flushed as soon as each of its shards had one batch.
The roofline is one sync on each replica, and one message to each follower, in each round of 200 ms.

## Changes

Figures are ns a sample, from windows of 15 s without a flush, in turn on a busy machine.

**Steady senders wait for the round,** on a small cluster too. One query node, and 12 requests a second:

| | Leader | A follower | Query node |
| --- | --- | --- | --- |
| Not held | 1,410, 1,480 | 900, 910, 930 | 1,810, 1,840 |
| **Held** | 1,150 | 750, 760, 760 | 1,760, 1,720 |

That saves about 0.7 µs of 5.1. It costs those requests up to 200 ms.

**A leader gathers a round's batches** for 10 ms, beside its event loop, and joins their Raft messages. Six query nodes, made to go by rounds as on `full`:

| | Three stores | Their context switches a second | Bytes of log for a sample |
| --- | --- | --- | --- |
| Not gathered | 3,050, 3,270, 2,950 | 2,070, 2,110, 1,950 | 4.9, 4.8, 4.8 |
| **Gathered** | 3,060, 3,110 | 1,730, 1,760 | 4.5, 4.3 |

The leader then synced seven times a second. **The gain in CPU is within the noise.** It stays for the fewer switches and syncs, since the kernel takes 28% of `full`'s machines. That is a guess until it is measured there.

Not measured by themselves: a queue whose last batch took a whole round no longer waits for another turn; the goroutines that apply entries are reused;
and a query node prefetches a batch's parts side by side. To follow them one by one was 16% of its profile on `full`.

## Who may be held

| Option | Verdict |
| --- | --- |
| Every request | A sender with one request in flight would send five a second |
| Those on a connection that has rested | Not built. Pools and balancers reuse the newest connection, so a steady sender looks eager |
| Those with timely samples | Not built. A late sender would cost more, and a busy one would settle at the bound |
| **Large ones, on trial, while their rate stays at nine tenths** | A sender that waits for its answers loses under 3% to the trials, in a simulation |

One sender that is behind, among many steady ones, is not noticed. It gets five requests a second on each connection, as on any large cluster.

## What the tests found

With joined messages, `TestStoresThatAreSlowOnlyWhileTheyLeadStopGivingWay` failed. The old code had the same late handover at two other seeds of six.
A leader that had found the lead itself to be what slowed it still avoided leading, and handed over once a peer's avoidance had run out. It now stops avoiding, and all six seeds settle within 25 s.

## Wrong guesses

We expected syncs and messages to be most of a batch's cost. Much of it goes by entries, or by merely being awake with cold caches. One entry for all of a round's batches to a shard was not built.
