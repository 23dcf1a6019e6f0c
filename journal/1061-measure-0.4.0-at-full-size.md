# Measure 0.4.0 at full size

## The question

Which rows of the target does the release meet on `full`, and what does each miss wait for? Since [903](903-every-row-at-full-size.md), writes cost a query node less, its requests share no lock, and it has spare threads.
One machine cannot hold `full`, and the set-up is the smallest that does.

## The runs

One cluster ran `8d939c2e`, set up as in [780](780-where-the-time-goes-at-full-size.md), with windows and 8 days of history. One query node was replaced before the first run, since its host took 19 to 46%.
Each mix had a fresh seed and 180 s of warm-up. Nothing was repeated, and of 64 checked answers none was wrong. A throw-away patch had the generator save every request's time, from which the spans below are summed up.

    machines.sh HOSTS INDEX seed END --aged --history 8d --short-history 25m
    machines.sh HOSTS INDEX load BEGIN --mix week --warm-up 180s --duration 760s --fault-at 240s --heal-at 480s --timeout 20s --checks 4

The first 600 s of that are the target's `week`. Then 1% of the stores were paused for 2 s at a time, for 90 s. At 700 s all query nodes were killed and emptied.

| p99, ms | Dashboards | Rules | Writes | Dashboards' queries that failed |
| --- | --- | --- | --- | --- |
| `week`, all 600 s | **164** | 191 | **794** | 0 |
| Before the cut | 82 | 98 | **307** | 0 |
| In the cut of 240 s | **220** | **267** | **2,267** | 0 |
| Its last 160 s | **108** | 125 | **416** | 0 |
| The 30 s after it | **632** | **651** | **665** | 0 |
| The 120 s after it | **260** | **289** | **499** | 0 |
| Stragglers | **132** | 163 | **517** | 0 |
| `day`, a cut of 90 s in its incident | **failed** | **878** | **1,703** | **4,936, or 3.1%** |
| `people`, a cut of 70 s | **1,367**; the slowest class **3,860** | **741** | **1,144** | 0 |
| `people-week`, a cut of 60 s | **1,819**; the slowest class **2,366** | **584** | **933** | 0 |

The stores and the query nodes took 47 and 10 cores under `week`, 89 and 14 under `day`, 92 and 11 under `people`, and 104 and 13 under `people-week`. Under `week` the hosts took 14% of the stores' machines.

## Why the rows are missed

**`week` follows the hosts.** The four query nodes of the cut had the same requests and the same stores:

| Percent that its host took | 6 | 8 | 26 | 32 |
| --- | --- | --- | --- | --- |
| Its dashboards' p99, ms | 98 | 106 | 178 | 1,139 |

So even the quiet ones were only at the target. About 360 requests also waited for the balancer to drop the silent nodes, which is a quarter of the slowest 1%.
As the zone returned, most slow requests were those of a returning query node that lost 53 to 60%. Taking writes is still 54% of a query node's CPU.

**Writes cannot meet 250 ms as they are batched.** With no fault their median was 176 ms, of which the round is 150.
Twenty seconds into the cut, one machine's disk stood still for 30 s: it waited for I/O for two thirds of its time, and its seven stores' logs did not advance. Their 21 shards then had no quorum, and senders fell 57 s behind. Reads went on.

**New fleet-wide weeks** took a median of 0.6 s. Of the 20, those over a second had windows that miss the cells, and took up to 1.8 s. The others took 0.15 to 0.8 s.

**Empty query nodes** were ready after 2 to 3 s, and the first 10 s with a p99 under 2 s began 19 s after the kill. Meanwhile the stores' machines were 15% idle, and scans were 57% of a store's CPU.
Of the dashboards' queries, 86 got 429 and 33 timed out. Another 1,523 requests found no node up.

**`day` waits in admission, and not for cores.** All but 17 of its failures were the incident's own queries, and the others had a p99 of 1.7 s. Queries that took 0.2 to 2 ms on the stores waited for 5 to 20 s.
One query node's light and heavy lanes were full for 9.7 of 10 s, while the stores' machines were 30% idle. The incident's p99 was 3.7 s even before the cut. We did not trace what holds the lanes' places for so long. It is [K15](bug-K15-an-incident-without-a-zone.md).
One dump of a query node's goroutines is a lead: of 564 computations under way, 393 were waiting for their owner, and 59 for the stores. A crowd's queries all have one owner, and [one pair of runs without it](1020-what-a-request-costs-a-query-node.md) had a fifth of the p99. Try that first.

**`people`** was equally slow on all four query nodes, so the wait is likely on the stores. Their machines were 27% idle, and scans with their preparing were 70% of a store's CPU. That was not traced further.

**One sender was starved** from the last 20 s of the stragglers on. Its host took 44 to 57%, and it stayed 80 to 149 s behind, so a third of the samples came late in `day` and both `people`. We do not know how much that slowed them.

## Wrong guesses

We blamed a query node's [wake-ups](1060-the-upgrade-and-pairs-at-full-size.md#what-the-hosts-share-follows) on its polls. Under `week` its machine switched 36,000 times a second, and only 7,700 of those were Fanout's threads leaving a core.
