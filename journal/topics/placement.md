# Placement and skipping

## In force

- [932](../932-make-windows-the-default.md) Make windows the default, and keep a triple's leaders together
- [001](../001-shard-by-labels-without-the-name.md) Shard by a hash of the labels, without the name
- [810](../810-let-shard-0-plan-and-log-only-rows.md) Let shard 0's leader plan the windows, and log only rows
- [811](../811-widen-by-quotas-and-review-by-sizes.md) Widen by quotas, and review by sizes
- [812](../812-keep-the-meaning-of-limits-with-windows.md) Keep the meaning of limits on series with windows
- [830](../830-search-the-protocol-of-placement-first.md) Search the protocol of placement before building it
- [831](../831-guess-by-target-and-park-what-is-lost.md) Guess a series' generation by its target, and park what is lost
- [820](../820-let-the-leader-name-the-kin.md) Let the leader find kin, and name one in its entry
- [821](../821-keep-a-deleted-series-place.md) Keep a deleted series' place while its tombstone matters
- [822](../822-merge-doubles-before-serving.md) After going back, raise an epoch and merge doubles before serving
- [823](../823-shards-that-went-back-before-windows.md) Let query nodes bridge the moment in which a restored shard learns of windows
- [930](../930-promise-absence-only-after-telling.md) Promise to lack a series only after other shards have heard of its end
- [931](../931-probe-a-target-by-a-few-digests.md) Learn an unseen target's window from a few of its series
- [840](../840-skip-shards-by-their-summaries.md) Skip shards by a summary that each replica derives from its series
- [841](../841-let-narrow-fragments-go-their-own-way.md) Let narrow fragments queue, leave and be hedged by themselves
- [1021](../1021-flat-cost-and-no-naps.md) A small query's cost on 21 to 1,200 stores, and the end of naps
- [933](../933-catch-up-only-with-a-querys-shards.md) In a large cluster, catch up only with the shards that a query matches
- [290](../290-skip-shards-by-a-census.md) Skip the shards that a cached census shows to be empty
- [1221](../1221-stretch-a-limit-by-what-windows-have-added.md) stretch a limit by what windows have added

## Measurements, audits and attempts

- [890](../890-windows-at-full-size.md) Windows at full size
