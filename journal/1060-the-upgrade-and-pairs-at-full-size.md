# The upgrade and HA pairs at full size

## The questions

Two rows of the target had never been run on `full`: `week` through an upgrade from the real 0.3.0, and `week` with every sender an HA pair. Do they hold, and what is slowest in each?
And what does the time that the hosts take follow, since it has set the p99 [so far](903-every-row-at-full-size.md)? One machine cannot hold `full`. Each set-up is the smallest that the target names.

A third question came from the first answer: once settings spread in parallel and a restarted query node reads a wanted panel first, does the upgrade hold? Only 402 loaded stores had shown either fault.

Three clusters ran these, set up as in [780](780-where-the-time-goes-at-full-size.md), and each `week` warmed for 180 s. A throw-away patch had the generator save every request's time, so that any span could be summed up.
`8d057ec8` was built with mutex profiles on. Of 45 checked answers none was wrong.

## The upgrade

Each step followed [the guide](../docs/upgrading.md#zone-by-zone) as soon as `fanout status` allowed. That restarts a query node every 4 to 5 s.

| p99, ms | 0.3.0 in a cut of 90 s | Then upgraded to `8d057ec8` | Another cluster, to `cad55f45` |
| --- | --- | --- | --- |
| Seconds in all; of `--finish` | | 172; about 50 | 128; 31 |
| Dashboards | 573, and 240 as the zone returned | **365** | **754** |
| While the query nodes restart | | 1,402 | 287 |
| During `--finish` | | 254 | 4,313, and 221 over all before it |
| Requests that failed | 0 | 0 | **3** |
| Rules | 507 | **286** | **566** |
| Writes; senders behind | 1,950; 8 s | **2,415; 50 s** | **2,180; 25 s** |
| Percent that hosts took from the query nodes; the generator | 2 to 22; 12 | 2 to 13; 21 | 3 to 16; 36 |

- **A restarted query node held every query for 1.5 s,** until its cache had loaded. It was back in 0.6 s, so the balancer never dropped it. It now reads a wanted panel's file first.
- **Shards took the new version in turn,** over 39 s, and `--finish` failed on its first try. Writes with new series got 503 until the last had. After [1040](1040-shards-ask-for-the-settings-at-once.md) all took it within 3 s.
- **`--finish` is now a burst.** For 12 s uncached weeks took up to 8 s, and new series still waited for some 20 s. The stores' machines were 81% busy. Our guess is that all write their first checkpoint at once; no profile was taken.
- **The three failures** were 503s, "the node is starting", between a query node's restart and the balancer's next check.

## Pairs

The build was `8d057ec8`, with windows and 7 days of history. The stores' machines had 5 cores and each store 2.5 GiB. Nine query nodes had 7 cores each, and six senders sent 20 million samples a second. That is 26% more cores than the target's 288.
One query node was replaced before the run, since its host took 37%.

**The first run failed without any cut,** and we ended it after 230 s. Senders fell 207 s behind, and 574 dashboard queries failed. The stores' machines were 92% busy.
The seeder does not thin, so every store began to thin a whole week, which with its merges was 21 to 48% of a store's CPU. In one profile another 28% was the limiter's count of all series, inside Apply. A write waits for its slowest shard.
We then set `--ha-history all`, let the running thinning end and the senders catch up, and ran again. So the second run had no thinning beside it, and its history was thinned in part.

| The second run, with a cut of 120 s | p99, ms |
| --- | --- |
| Dashboards in the cut | **165**, and 79 after its first 12 s |
| As the zone returns | **165** |
| Rules in the cut | 133 |
| Writes over the whole run; senders behind | **583; 26 s** |
| The slowest of six new fleet-wide weeks | **5,410** |

Nothing failed. The stores took 69 cores and the query nodes 20. In the cut, writes were 59% of a query node's CPU, and scans 43% of a store's.
The senders fell behind before the cut, when batches waited up to 6.5 s. That came five minutes after a like stall, which is when the limiter counted a pair's active series again. `65a27247` ends that count, and was not run at this size.

## What the hosts' share follows

It needs both a busy host and a guest that wakes often. Traffic and CPU add little.

| One query node on a busy host | Context switches a second | Busy, percent | Taken, percent |
| --- | --- | --- | --- |
| With nothing running | 700 | 1 | 3 |
| Polling stores that are not up yet | 26,000 | 15 | 36 |
| Under `week` | 29,000 | 34 | 37 |

The five others, with the same work, lost 2 to 9%. The stores' machines lost 4% on average while seeding kept them 68% busy, and 10% under `week` at 52%.
The switches are the whole machine's, with its tunnels.

**Choosing hosts does not help.** A machine's share correlated by 0.5 with its share three minutes earlier. With a probe from a quarter of an hour before, it correlated by -0.1.

## Wrong guesses

We took the first stall of `--finish` for a stop of all writes, since the senders' lag rose by a second each second. But the lag is that of the slowest queue, and most writes went on.
