# YR3: A backlog of relabelled series was refused

This is also YN3.

**Found by** a model that checked a record of requests, and one that tested the shard's first rule.

**How it showed.** A Prometheus with eight queues scraped series whose pod changed every 20 s. After a pause of 45 s, Fanout had about 3,600 of 5,600 samples.

**Cause.** The queues drain at different speeds, so a successor arrives before its predecessor's last samples. It was refused as a rival, and so was the predecessor from then on.

**Fix.** [Tenures](1190-let-a-series-have-tenures.md) keep the predecessor. The successor gets 503 if the holder has missed a scrape by then, and its marker would be overdue.
The wait goes on while the holder gets further. After 10 s without that it is refused, and the shard waits for none of that tenant's series for 5 minutes, so that a sender without markers is not stalled at every replacement.

At first that pause was the whole shard's, and a model that tried to break the fix showed that one tenant could so undo it for all (YS4).

**Cost.** Such a sender's queue stalls for 10 s, at most once in 5 minutes for each shard.

**Tests:** `TestASuccessorWaitsForAHoldersBacklog`, and the stories of `TestRelabellingMergesNoSeriesThatAreSentAtOnce`.
