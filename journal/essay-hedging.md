# Hedging a store that answers pings

A read [is hedged on silence](008-hedge-on-silence.md): if a store does not answer pings, another replica is asked, and the hedge is taken back when the first one speaks. These bugs are the cases in which a store's pings say nothing about its reads.

## Reads that hang

A store whose disk hung still answered pings, and was hedged only once half of the shards were done. So 3 of 3 small panels got no answer in 20 s, beside two idle replicas (Q3). A store now reports that a read has waited a second for the disk. It is then asked last and hedged at once, and after 5 s it is not ready.
One that hangs without knowing it is hedged after 2 to 20 s, by class, from a credit. A job that rightly takes over 20 s so runs twice while the credit lasts.

The credit was charged each job's price, which was wrong both ways (AX4). A job that never ended cost nothing, so five of the heaviest that timed out were all hedged, and so would 660 have been. A hedge that won at once cost the whole price, so beside a hung store the second job of 3 s was not hedged at all.
Now a job that does not end is charged the time that its hedge ran, and a hedge that wins within a quarter of the wait is free. After a hedge in vain, or of a job of over 5 s, its class has none until it has done 25 times that work.

A job also asked each store only once. If the two sound stores refused because they were a millisecond behind, it waited for the hung one until its timeout (AZ3). It now asks them again each time that its age has doubled. The fault `hung-reads` once had two such timeouts on a starved machine, but its logs are gone, so we cannot show that this was their cause.

Later, a store's workers began to read the kernel's scheduler statistics with `pread`, which `hung-reads` holds for every file. They hung between two slices, the store did not say so, and 23 queries of one run timed out: each of their fragments waited 5 s for its hedge.
No disk can hang that read, but a store should report whichever read hangs, so it now counts too. The slowest answers of two runs then took 1.1 and 1.2 s.

## A store that flickers

Each answer to a ping cancelled the hedge, however much it had done. A query of 2 s had no answer after 31 s and 60 hedges (Q4). An attempt's hedges are now recalled only once.

## What is not a lost shard

Three other failures were reported as 503, as if no replica were left.

- **The shard had moved.** A job kept the stores that it left with, and got 503 after 23 s although no node had failed (Q6). If it loses a shard after 200 ms or more, and the newest view still covers it, it now goes out again, up to four times in all. The other shards' work is repeated.
- **The leader died just after giving a read index,** so its followers lacked that commit until the next election (Q16). We found this by reading, and did not see it in 19,344 reads. A strong read now asks again for up to 4 s.
- **The query panicked on every store** (E21). A panic now has its own kind of error. The other replicas are still asked, since one may be damaged, but if two have panicked and none answers, the query gets 422 as in Prometheus.
