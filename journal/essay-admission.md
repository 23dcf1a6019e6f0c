# Telling an overload from what looks like one

Query nodes [admit work](108-admit-work-on-the-query-node.md) through a queue for each class of read, and refuse with 429 when a queue is long. Promise 8 asks for two things that pull apart: a refusal within 2 s in an overload, and none with room to spare.
Most bugs here were a wrong signal of overload. What is still open is in [B18](bug-B18-an-incident-costs-other-users-panels.md), [B19](bug-B19-a-cold-cache-fails-requests.md) and [AX2](bug-AX2-timeouts-near-the-top-rate.md). The many allowed waits below have since become [one rule](206-refuse-by-one-rule.md), which mended B20 in part.

## False alarms

The only query on a cluster got 429 after 25 s, because its second fragment waited for its first (Q10). No fragment is now refused while the stores have another of its request.

Two slow queries made every panel stale, so a timely sample showed after 10.8 s while two stores of three were idle (Q12). The heaviest class began with one place, and one waiting fragment passed for a long queue. That class now begins with a place for each zone, and a queue is long only if at least four groups wait.
The first three heaviest reads of each query node so go out even if the zones are busy.

One fragment that found the query node's own memory full marked the stores as pressed, which made every panel stale for 2 s and every timeout a 429 for 10 s (AX3). It now only halves the windows. And a lone query on an idle cluster was told 46 times in a row that other requests held a store's memory (BY7).
The "other request" was its own scan, whose reply has a separate account. That is now a 422 which says how much it needs.

## Waking from a pause

A node that wakes has hundreds of requests waiting, and that looks like a surge. After a pause of 40 s under the race detector, 578 requests got 429 from the queue of replies (LY3). A burst may be 8 s long at the queue's present pace, but replies went at only 43 a second while they shared the cores with the whole pile.

Our first fix took the first 4 s of any queue of replies for a burst. It was wrong both ways (BV4). A node that was paused for 26 s, under 20 panels a second, still refused 408 of 760 requests: one request from before the pause made the queue old at once, and was itself refused after 25 s.
In the fault `pause-query` the pile was at its worst 7 s after the pause. And with no pause, a sudden excess of 700 replies was now waited out for 17 s, where the promise allows 10.

So we detect the cause instead. A queue notices when its node has not run for 2 s, and for 15 s from then no queue of up to 1,000 refuses anything. None of those requests is refused now. A node that wakes into a real overload can give its 429s only after 25 s.

## Work that nobody waits for

A computation [outlives its clients](109-let-a-computation-outlive-its-clients.md), and it kept its place. 10 s after two dashboards had closed, a panel of 2.8 s took 14.5 s (B15). Such work now waits apart, at most 64 groups of a class, leaves one group at a time when nothing else waits, and has a ticket that is 18 s late.
In a lasting overload it is not cached until somebody asks again.

A new reader can follow such a computation, and then inherited its fate. The dropping of work beyond 64 groups reached a few clients as a 429, which failed `pause-query` and `rules` once each in CI (AX5). Others were refused for the first client's deadline, or timed out in the last second of the computation's two minutes (BY2).
Such a reader now begins the work again, and a deadline refuses a group only if all of its members' have passed.

## Refusals that came late

In a surge of new panels that were each asked thrice, 97 of 528 refusals came after 2 s, and some after 55 s (B16). The surge passed for a cold cache, which let a request queue for an estimated 44 s. The estimate may now be 20 s for a few clients, 15 s for many, and 10 s once several are being refused.
With 20 and 12 s, 5.2% of the refusals were still late. On a really cold cache, a request that would have been answered after 25 to 55 s now gets 429.

Wide queries waited their turn, found no memory on the stores, and got 429 after up to 16 s (B17). That refusal now comes only in a client's first 1.5 s. A rule or an older request asks again, with pauses that grow to half a second, until it is 25 s old. A fixed pause of 200 ms cost 6% of the goodput.

A request with `timeout=1s` that had only waited got 503 `timeout` (AX1). It now gets 429 if requests were held up for most of its time, or its owner has lately refused. In the first second of a surge on another node it is still a 503.

The opposite mistake hid a lost shard. In a surge, 84 of 474 reads that were sent after the loss got 429 in place of 503, because a refusal went by reports up to 1.6 s old (A8). A 429 now waits until each shard has answered a later poll, which takes up to 0.4 s.
If that is still in doubt after 1.8 s, or the node has no memory even to parse the request, the answer is 429.

Going first in the queue did not protect rules, since a rule could pass nothing that had left it. Beside one slow query, a heavy rule's newest result got 59 s old in place of 18 (Q11). A rule now has a place of its own and a ticket that is an hour old. Heavy rules that fill the stores so leave nothing to clients of their class.

## Light reads beside heavy ones

At `d7e22fb`, `series-burst` under the race detector had 32 small queries refused from a light queue that was about a second long. That took two bugs. The light queue is cut to 0.75 s while a heavy one stands, so that a heavy query of a new shape, which waits in both, is refused in time. But it was cut whatever filled the heavy queue,
and with over 400,000 series look-ups did (BM1). And on the stores, a worker gave way after each millisecond to slices that had overrun and never give way, so it had 1 ms for every 10 ms of each. Reads of a millisecond waited up to 0.8 s, and one ended every 20 to 40 ms (BM3). It now goes on until the runtime preempts it.

We cut the light queue only while four requests had gone from it to the heavy one within 5 s. Rarer heavy queries then waited its whole 3 s: at twice the capacity, with two to six of them a second over three query nodes, 84 to 90% were refused within 2 s, against 95 to 98% before (BQ5).
It is now also cut while it is itself refusing, which costs no answers, and the share is back.

## Pricing short-lived series

A fragment's [price](071-price-a-fragment-on-the-store.md) decides its class, and assumed that every series lives through the whole range. Both corrections overshot, and had to be corrected in turn.

| Too dear | The fix | What that made too cheap | The exception |
| --- | --- | --- | --- |
| At `58980ec`, each series of histograms cost 0.5 ms for 432 steps, though most had lived for 8 s. A query's price rose from 48 to between 90 and 120 ms, and over 60 ms on one store it waited behind a flood (BM2) | Charge from a series' first sample until a window after its last. That query stays under 50 ms | `last_over_time(brief[3d:10m])` was priced at 2.7 ms, and took as long as one priced at 124 ms. `predict_linear(brief[3d] @ 200000, 1)` was priced at an eighth (BQ2) | Above a subquery, and with `@`, every step counts |
| `brief[3d]` over 60 series of 8 s was priced at 21 ms, a sample for every 15 s. At about 170 series on a store it became heavy (BQ1) | Over 1 ms, for one selector and at most 10,000 series, select them and charge their lifetimes | `count(info(m))` at 10,001 steps over 2,000 brief series was priced at 1.2 ms, and took 200 ms (BR1) | A look-up of several steps pays for its whole window |
