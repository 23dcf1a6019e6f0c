# Let a surge end with its cause

Follows [108](108-admit-work-on-the-query-node.md) and [109](109-let-a-computation-outlive-its-clients.md).

## Problem, and how we knew

An audit of `5677425` on real processes found five breaches of promise 8. A restart under load showed a sixth.

| Seen | Cause |
| --- | --- |
| After 2,500 wide queries whose clients had left, a 0.2 s query took 11 s at +10 s, and was normal only at +26 s | a store's reply with only a size counted as work begun, so the stage could never be refused in the queue for memory |
| Queries that were each asked three times got their 429 after 36 to 55 s | a crowd of followers was taken for a cold cache, and any query that was asked twice could wait 20 s |
| With stores of 256 MiB, a heavy rule failed 8 times in a 30 s surge | a store's refusal for memory bypassed admission, whose window only saw a quick reply |
| Those refusals came after up to 20 s, or as a 503 `timeout` | the same |
| A request got 429 although its shard had been lost meanwhile | nobody looked at the shards again |
| After a restart, dashboards had not held by 30 s | by reading: panels that came while the files were loading had the stores compute their whole week |

## Options

| | Result |
| --- | --- |
| End a computation that has not begun when its last client hangs up | not built. It needs the cache to know of admission, and the first mend below was enough |
| Only a partial counts as work begun | the same attack: normal from +8 s, and no 429 came after 2 s |
| A query may wait 3 s longer for each doubling of its askers | in the simulation, 30 of 12,705 requests still ended over 10 s after the surge |
| It may wait 3 s times the square root of its askers, and a cache that was once warm is never cold again | none did, and 99.7% of the refusals came within 2 s |
| A refusal for memory halves the windows, and the fragment queues once more | in the simulation, the stores refused 77 of 12,705, where they had refused 9,677. Goodput was 91% of the capacity, where it was 95%. On real processes no rule failed |

## Choice

The second, fourth and fifth. A request that is refused or times out looks at the shards once more. A missing panel waits up to 4 s for the files of a restart.

## Wrong guesses

We blamed the slow recovery on computations that outlive their clients. They were harmless as long as the queue could still refuse them.
