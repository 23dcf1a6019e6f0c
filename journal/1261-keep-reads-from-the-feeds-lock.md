# Keep a pile of reads from the feed's lock

This finds what [910](910-take-turns-at-a-query-nodes-cores.md) could not, and proves the guess of [1011](1011-take-shared-locks-off-a-reads-way.md).

## Problem, and how we knew

In the fault `pause-query`, a query node that woke to a pile of reads held its writes for up to 6 s, though no batch was slow on a store.
A build with the race detector wrote all goroutines' stacks whenever a write had taken over 1.5 s. In one such dump over 550 waited for the feed's mutex: 288 reads that had found the view too old, and 197 that wanted to catch up.
Among them stood the shards' queues of writes, which take that lock twice for each receipt and more to find a leader, and all polls of the stores.

A view lasts 25 ms. Once the line is longer than that, each read that reaches its front builds another view, and every newcomer finds the last one too old, so the line feeds itself. The polls then lose their leases.

## Choice

All who need a view at one time share one, and one of them takes the lock. The next round of catching up has a lock of its own. Strong reads, which must take the feed's lock, wait at another first, so that only one of them is ever ahead of a write.

All runs have the race detector and CI's flags, on a machine with a load of about 60 on 32 cores. Three cores rarely showed the fault that day, so two stand in for a busier machine. The load is then over the cluster's capacity, and some reads time out in every build.

| | Cores | Slowest write, s | |
| --- | --- | --- | --- |
| Before | 3 | 2.3, 1.6, 3.3, 2.2, 0.9, 1.2, 1.9 | all passed |
| Before | 2 | 7.3, 6.0 | The first took 42 s to heal. In the second a node counted all shards as lost for over a minute |
| Only `View` shared | 2 | 3.2 | It healed within 6 s each time |
| Only `View` shared | 3 | 1.2 | It failed, at a load of over 100: 5 reads timed out, and 19 answers lacked samples of 5 to 11 s before, as below |
| All reads apart | 3 | 1.7, 1.3 | Both failed by such answers alone |
| **And no stale steps for the pile** | 3 | 1.9, 0.9, 0.3, 0.4, 0.9 | All passed. The first two also let a waking node catch up |

## What failed

At first a read's own view waited at the outer lock too. Writes got through, but up to 300 reads stood there, each for a view that had been built meanwhile. They now share it.

With the lock out of the way, the pile reached admission within seconds, and the lane of light reads counted as pressed from about 2 to 7 s after the node woke; a temporary log showed that. A pressed node may serve steps that are 20 s stale, so three runs in a row lacked samples of over 5 s before.
The mutex had hidden that by letting few reads through. A node that is waking already refuses nothing for its pile, and now it serves nothing stale for it either. If it wakes into a real overload, it computes more for those 15 s.

## Left

The cache's mutex had 130 reads at one place in another dump. No write or poll takes it.
