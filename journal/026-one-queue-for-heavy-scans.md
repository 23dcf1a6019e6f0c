# Queue heavy scans in one place, the most awaited first

This has since been replaced by [072](072-one-fair-queue-on-each-store.md).

This replaces the lanes of [020](020-bottlenecks-in-order.md), rows 1 and 6, and lowers the trust of [015](015-trust-first-then-estimate.md).

## Problem, and how we knew

With fresh seeds, `week` on `standin` never caught up from a cold cache, or took six minutes. We counted the goroutines of a query
node two minutes into such a run. A thousand waited at the lane for long ranges, which ran eight fragments at once, in order of arrival.

Thirty small, new queries come each second. They stood in line with scans of a whole region, a hundred times their size, which went on
trust too. Under load a fragment lasts as long as its slowest store, about half a second, so the lane passed about as many as
arrived, and its queue never shrank. A request that timed out left its work to the next in line, which went to the back.

## Options

`week` at 600 a second from a cold start, always with seed 101, one run each. The first four had 26 cores, and test suites ran on the
other six. The last two had all 32, but the fifth shared them with those suites. So only neighbouring rows compare, and roughly.

| | Commit | Most requests waiting | Caught up after |
| --- | --- | --- | --- |
| Three lanes, each in order of arrival | `d115876` | 6,750 | not within 180 s, when 3,300 waited |
| Trust an eighth as much. All else waits at the gate, in order of cost for each request that waits | `3a754be` | 1,780 | 190 s |
| The same, when the late sender was in most windows | `3a754be` | 7,900 | not within 330 s |
| Cheaper estimates; never shed what others wait for; heavy scans on a third of the stores | `9a5ec37` | 2,380 | not within 120 s, with five cores idle |
| On a third only while none queue; small ones may pass a large one | `dd5b272` | 1,770 | 225 s |
| **With [027](027-keep-what-is-settled.md), on a quiet machine** | `e26632b` | 980 | **110 s** |
| Let a scan outlive its request | not built | | |
| One scan for all the queued queries that read the same series | not built; an estimate says a third less work | | |

## Choice

The gate was there already, for memory. It now counts points too, and the lane for heavy scans is gone. The cache tells it how many
requests wait for each computation, so the flagship, which is dear but wanted by hundreds, goes before a region that one person wants.
That made it needless for a scan to outlive its request: what many want no longer waits long enough to time out.

On one machine a lone heavy scan takes a third of the cores while light traffic is brisk. Every light fragment waits for its slowest store,
so a scan that filled the machine for two seconds in thirty was in the p99.

**It costs** a new fleet-wide query 3.8 s under load on one machine, where it takes 1.5 s alone. A query of 32 to 270 million points now makes two more round
trips. A stage that others wait for can wait until its query times out. And a cold start at full rate still fails about a hundred requests.

## What failed

- Shedding after 20 s, whoever waited. The next waiter sized the stage up again and took the same place: six estimates for each scan run,
  and 12% of the stores' time. An estimate also built every series' labels to hash them. It now does that once for each combination of values.
- Always narrowing heavy scans. A cold cache then filled on idle cores.

## Wrong guesses

That the cold minutes were the price of the scans. When the machine was full, heavy scans had 6 cores of it, and refreshes and small queries 17.
