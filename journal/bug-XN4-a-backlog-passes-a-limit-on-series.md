# XN4: a backlog passed a limit on series that its sender never reached

**Found by** a model that tested real senders.

**How it showed.** Pods came and went through an outage of eight idle periods. Prometheus then got 400 for about 3,980 of 9,280 samples, some of them scraped after the outage.

**Cause.** A sample of any age made its series active, so all pods of the outage were active at once.

**Fix.** From cluster version 5, a sample from before the end of an outage, or from before the last period, leaves its series idle. So that a late runaway is still stopped, the series that such samples start are counted by their own period, for the shard and for a job or metric with a limit that is set. Past that count they are judged as before.
The boundary moves only when refusals lapse, so a delayed copy cannot store what has been refused.

**What failed.** The first version took an outage's end from the seal's clock. Prometheus had sent its backlog before that clock moved, and the script still lost 2,587 samples. It now goes by the entry's stamp.

**Cost.** Samples of idle series miss the fast path for rows, so this begins only when a quarter of the tightest limit is active. A late runaway can store a limit's worth of series for each period. If only the sender was away, that quarter and its last period or two still become active.

**Tests.** `TestABacklogPassesNoLimitThatItsSenderKeptTo`, `TestARunawayInABacklogIsStopped`, `TestDelayedCopyNeverBecomesABacklog`.
