# I1: a healthy HA pair counted a replaced series twice

**Showed.** With two healthy Prometheus servers, `count(pod_info)` was wrong at 42 of 121 steps, and `group_left` got 422.

**Cause.** A new series went to whoever sent it first, while the old one was still with the other sender.

**Fix.** Senders have a fixed rank (see I2). A standby starts no series for one reach while another sender's samples of the same target are being stored (`target.go`). That holds too for a series that comes back after a stale marker. Where the shard knows nothing of the target, because it is new or small, the job speaks for it. To lose as little as can be, it waits only once for a series, only for a sender with which it shares some series there, and not for a sender whose scrape failed.

**Test.** `shard.TestAGroupReadsAsItsBestSender`: two or three senders, four intervals, ten kinds of fault. Away from the fault, every series must read as in the best sender alone. All the stories failed before. `TestAStandbyStartsNoSeriesForOneReach` has the exceptions.

**Cost.** A series that only the standby sees, for less than a reach, is dropped. No rule can keep it and never count twice: if A sees versions 1 and 3 of a pod, and B sees 2 between those scrapes, storing 2 makes two pods. Each batch names the sender's group, so the formats of the wire, the log and checkpoints change.

**What failed.** By the target alone, a rollout of small targets was still wrong in 78 of 80 stories. Taking all series without an `instance` for one target dropped lone samples in 12 of the 200 stories of `TestEverySeriesEnds`. Now only a series' own metric speaks for it there.
