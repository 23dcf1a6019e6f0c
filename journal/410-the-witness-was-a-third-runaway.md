# The witness was a third runaway

The fault `runaway` failed once in CI. Two seconds after all nodes had come back, the checker's own metric `probe` got 400 five times: its active series were at "half of the room that others leave under --max-series=2400".

## The cause

A runaway job or metric gets two thirds of the room. When the third runaway starts, the second is still active for 10 to 20 s, so the two leave a ninth. One metric of one job may grow until it is as large as the free room.

In a run that passed, `fanout_shard_series_limit_ratio` for `probe` rose from 0.35 to 0.84 during that overlap. The shard had 2,193 of 2,400 series, about 150 of them the witness's. The second runaway went idle two seconds before the kill.
If the kill comes first, the outage makes nothing idle, and the witness then adds the short-lived series of that time. Some 28 more on one shard reach the limit. That last step is by arithmetic, and was not seen again.

## The decision

The limiter did what `docs/settings.md` says. The test was wrong in its premise, that the witness is far smaller than any limit.

| Option | Why |
| --- | --- |
| Refuse only the largest job or metric | Not taken. A second runaway would then fill the shard, and everybody would be refused |
| Wait until a runaway is idle before the next starts | Not taken. Two runaways at once would go untested |
| A limit of 16 times the witness's size, for 12 | Taken. Each runaway still offers twice the limit, and every check stays. The witness has room for about 70 more series |
