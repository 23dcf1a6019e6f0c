# Judge a cold cache's backlog over all classes

This adds to [206](206-refuse-by-one-rule.md).

## Problem, and how we knew

A cold `week` refused queries with "8 others in the heavier queue go first, which takes about 20.9s", in a run that held after 8 s.
Each class judged its wait by its own pace in the first second, when the light class has four times its share. A cache could also count as warm after a chance run of hits, which shortens the bound.

## Options

| Option | |
| --- | --- |
| Refuse nothing while cold | A surge that passes for a cold cache must still be refused in 2 s. Not built |
| Queue by price | Only a store knows the price, after it has selected. Not built |
| **Let each class inherit the shares of those that run out** | It needs only the queues' lengths, and changes nothing for a surge of one class |

With that, a cache does not turn warm while a crowd waits, and every heavy class starts with a place for each zone. The three were not timed apart.

These pairs ran side by side on 32 cores: `slice` with only 9 cores for its stores, a cold `week` at 600 a second, and a timeout of 20 s. They switch [290](290-skip-shards-by-a-census.md) and [291](291-share-subtotals-and-give-a-crowd-one-owner.md) too.
All 76 checked answers were right.

| Seed | Failed: off, on | Holds from, s | Thousand shards asked | Rules' p99, ms | Writes' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 14659 | 59, 0 | 8, 7 | 335, 268 | 354, 386 | 475, 547 |
| 11109 | 59, 0 | 13, 9 | 331, 264 | 395, 553 | 691, 957 |
| 6472 | 43, 24 | 15, 14 | 331, 262 | 597, 511 | 964, 334 |

**It costs** late refusals in a surge of mixed sizes on a cache that has never been warm. [B19](bug-B19-a-cold-cache-fails-requests.md) stays: its backlog is longer than its clients wait.
