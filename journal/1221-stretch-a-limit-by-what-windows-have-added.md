# 1221: stretch a limit by what windows have added

**Problem.** A limit on series should refuse no job that the plain hash would have taken. Kin cannot leave a narrow window, so it did: [XR4](bug-XR4-a-limit-refuses-a-narrow-job.md).

The numbers are from `TestALimitRefusesANarrowJobOnlyWhatTheHashWould`, one run each. Six shards have a limit of 300, so 1,800 in all. A job has 1,200 series on two of them, and then offers 6,200 more on all six.

| Option | Result |
| --- | --- |
| Have the planner count a job's namespaces together | Mends XW5 alone. No planner can foresee a release that adds metrics. Not tried |
| Multiply the limit by how narrow the window is | Needs no call. But a job that once was narrow would keep many times its limit on those shards. Not tried |
| Weigh each series by the window that placed it | A shard cannot tell which one did, where windows overlap. Not tried |
| Measure the shard's part of the job, and weigh its series by that | Refuses none of the first 1,400, and stores 2,722 |
| Measure the same, and leave a fixed excess out | Refuses none either, and stores 2,598. Chosen |

**Choice.** A refusal is committed as before. The leader then surveys the shards, as the planner does. If the limit should count enough fewer series, it commits a `Stretch`, and the receipt asks for the batch again.
An excess, unlike a weight, does not grow with a job that explodes meanwhile. It is capped by what the job's narrowest window on that shard can explain, so a job that never had one gains nothing.

The stretch is state, and not a field of each entry, because it must end earlier refusals once (`lapsed`). With a field, every entry would have to be newer than the shard's last refusal, which another job's flood can prevent for ever.

**Costs.**

- An uneven job can reach nearly twice the limit times the shards, since the emptier shards still take their own limit.
- A shard can have many times `--max-series`, and `fanout_shard_series_limit_ratio` is then over 1. The limit on stored series, which follows the stores' memory, is not stretched.
- The batch that meets the limit waits for a survey, up to 1.5 s if stores are silent. A shard that goes on refusing a job surveys every 5 s.
- A metric is taken to be as uneven as the job of the series. One that only other jobs have crowded onto a shard can still be refused early.
- It changes `Apply`, so it waits for cluster version 5.

**Wrong guess.** The weight was blamed for the overshoot, and the excess was to bring it near 1,800. Nearly all of it comes from the emptier shards.
