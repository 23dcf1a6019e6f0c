# 752: Shorten the default offset for intervals near the lookback

**Problem.** With default flags, the result of a group with `interval: 5m` was missing for 30 s of every five minutes (PB4). A model that compared Fanout with a Prometheus server found it.

A result for time T must be stored by the time that the last one leaves the lookback. If the interval is the lookback, that is at T. So such a group cannot also wait 30 s for late samples, and something must give:

| Option | What gives |
| --- | --- |
| **Shorten the offset** | The group may read half of a scrape, as Prometheus does with remote write |
| Read at T less 30 s, and record at T | A recorded value no longer equals its query, and a rule misses what the rule before it has just recorded |
| Evaluate twice as often | `sum_over_time` of a recorded `increase(x[5m])` doubles |
| Look further back for recorded series | Queries no longer match Prometheus's engine |

Only the first was built. It gives up nothing that Prometheus has.

**Choice.** The default offset is at most the lookback less the interval and 20 s, and at least 0. Up to 4m10s it is still 30 s. So it is beyond the lookback, where results have gaps in Prometheus too.
An offset that the operator has given stays as it is, since it says how late the senders are.

**What remains.** At exactly 5m a result is missing for as long as one evaluation and its write take, as in Prometheus.

## Aligned groups

`align_evaluation_time_on_interval` was accepted and ignored (PB5). Aligning the evaluations, as Mimir does, would put an hour's window at 11:59:30 under the default offset. So the sample times are aligned,
and the group is due that offset later. A group's own `query_offset` moves them back, as it does in Mimir. When the default offset changes, the next evaluation is aligned anew.
