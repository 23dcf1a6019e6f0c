# Give each class of read a fixed share of a store, and keep the rests

This replaces the order of [072](072-one-fair-queue-on-each-store.md), and changes [073](073-rest-when-the-kernel-keeps-threads-waiting.md) and [074](074-share-a-pass-only-for-equal-rows.md).

## Problem, and how we knew

Five rules decided what a store ran next, and each slice walked all waiting clients three times: 24 µs with 100 of them and 214 µs with 1,000. On a jammed store that was 40% of the CPU. Each store went by its own
wall time, so they did not keep one order, and a query waited for whichever had put it last.

With [admission on the query node](108-admit-work-on-the-query-node.md), a store need not know clients at all.

## Options

| Order | |
| --- | --- |
| Strict priority among classes | Not built. A lasting surge of light queries would starve every heavy one |
| **A fixed share for each class, and a heap by ticket within it** | A choice looks at each class once |

The unit of the queue is now a pass, which reads join and leave, where it was a read that others might follow. Four rules of who may follow whom went with that. A heavy read takes its view of the samples only when its turn has come, so
one that waits cannot hold up writes.

We meant to delete the rests, by which a store of one core gives way on a crowded machine. `scripts/measure.sh one-machine --cold --seed 5`, 180 s, the first two in turn on a quiet machine:

| Rests | Rules' p99 | In the worst 10 s | Dashboards failed |
| --- | --- | --- | --- |
| None | 1,607 ms | 2,091 ms | 22% |
| Heavy work, at most 4 times as long as it has worked | 846 ms | 1,003 ms | 21% |

Then we tried longer rests on one warm cluster, for about a minute each, in this order. The cache was still filling and the host was noisy, so the later rows had it easier: read them as a hint.

| Rests | Dashboards' p99 | Rules' p99 | The slowest new fleet-wide panel |
| --- | --- | --- | --- |
| Each class by itself, at most 32 times as long | 806 ms | 594 ms | 18.4 s |
| The same, with the stores at a lower priority than the query nodes | 472 ms | 674 ms | 18.8 s |
| None | 572 ms | 598 ms | **5.5 s** |
| At most 64 times, and quicker to begin | **206 ms** | **446 ms** | 24.1 s |

So on a warm cluster long rests buy little, and make a new fleet-wide panel three or four times slower. From cold, short ones halve the rules' p99.

## Choice

The rests stay, and are short: at most 8 times as long as the work. The heavy classes rest together and light queries by themselves, so that neither waits out the other's rest. The worker stays free for rules meanwhile.

A hedge of any price may use the last of the credit. Before, a store that hung but answered pings was never hedged for a scan of over 2 s.

## What failed

- **A read that a worker had prepared went into a new pass, which nobody put in order.** It hung until a hedge or a timeout. The first benchmark on one machine ran with this, and cost 12 minutes: we had not run the package's tests first.
- **Charging a class by price** let reads with a false price take a store for 10 s. Classes are charged by time. That does not touch the order within a class.

## Wrong guesses

We expected a short queue to make the rests needless. But one scan makes a hundred stores runnable, and the least that two query nodes let in is six.
