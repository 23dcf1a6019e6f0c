# HA pairs

## In force

- [700](../700-the-rule-for-ha-groups.md) The rule for HA groups
- [710](../710-every-shard-gets-every-pulse.md) Every shard gets every pulse, in the batches of samples
- [711](../711-stand-ins-for-the-other-spelling-of-a-quantile.md) Stand-ins for the other spelling of a quantile
- [712](../712-freeze-the-rulings-for-one-upgrade.md) Freeze the rulings for one upgrade
- [720](../720-read-a-pair-by-stretches.md) Read a pair by stretches, and merge by the rule only where the leader's copy is not even
- [721](../721-let-a-copys-table-carry-the-merged-one.md) Let a copy's table carry the merged one, and let Ends watch the leader
- [880](../880-look-back-without-bound-for-a-slow-series.md) Look back without bound for a standby's slow series
- [881](../881-read-a-pair-nearly-as-one-sender.md) Find a pair's leader once, and prove most merges in one pass
- [882](../882-let-a-read-say-what-is-settled.md) Let a read say how far back a sample can change it
- [960](../960-thin-the-standby-where-the-leader-is-on-time.md) Thin an HA standby wherever the leader is on time
- [961](../961-put-standbys-last-in-a-block.md) Put standbys' copies last in a block
- [1030](../1030-thin-no-nearer-than-ten-minutes-to-a-copys-ends.md) Thin no nearer than ten minutes to a copy's ends
- [1031](../1031-count-a-pair-seldom.md) Count a pair's series seldom, and keep long passes out of the cache
- [1032](../1032-read-across-a-takeover-in-the-batch.md) Read across a takeover in the batch, and grow a kinship cheaply
- [1033](../1033-pulses-cost-a-store-no-more-in-a-large-cluster.md) Pulses cost a store no more in a large cluster
- [1250](../1250-mend-the-ha-rule.md) Mend the rule for HA pairs, and leave a takeover's date alone

## Replaced, wholly or in the main

- [081](../081-divide-sample-time-among-ha-senders.md) Divide sample time among an HA group's senders
- [095](../095-elect-a-sender-for-each-series.md) Elect an HA sender for each series, in its shard
- [096](../096-list-ha-senders-on-query-nodes.md) List HA senders on the query nodes, and know a sender by its requests
- [113](../113-trust-an-interval-only-between-senders-that-keep-to-it.md) Trust an interval only between HA senders that keep to it, and hold a standby's stale marker
- [135](../135-rule-on-whole-scrapes.md) Rule on whole scrapes of an HA group, and sweep
- [136](../136-find-a-targets-labels.md) Find a target's labels from its up, or from what one write shows
- [137](../137-carry-ha-pairs-through-the-upgrade.md) Carry HA pairs through the upgrade with frozen elections
- [174](../174-try-to-break-ha-rulings.md) Let a target's up say which samples are its scrapes
- [181](../181-tell-ha-senders-apart-by-their-series.md) Let an HA sender join a target only on evidence, and give each series to one target until then
- [263](../263-set-a-new-senders-own-series-aside.md) Set a new HA sender's own series aside until it shows what it is
- [264](../264-end-the-long-takeovers.md) End the rare takeovers that outlasted the promise
- [265](../265-take-no-pause-for-evidence-of-a-pair.md) Take no pause for evidence of an HA pair
- [340](../340-tell-ha-senders-apart-by-their-other-targets.md) Tell HA senders that share an `up` apart by their other targets
- [400](../400-turns-for-targets-proof-for-series.md) Turns for each target, proof for each series
- [401](../401-proof-from-the-series-own-shard.md) Proof from the series' own shard
- [450](../450-successors-wait-for-the-sweep.md) Successors wait for the sweep
- [451](../451-what-no-design-of-ha-pairs-avoids.md) What no design of HA pairs avoids
- [107](../107-remember-where-a-tenures-samples-are.md) Remember where a tenure's samples are, and other mends from a second attack on HA pairs and rules

## Measurements, audits and attempts

- [883](../883-pulses-in-a-large-cluster.md) How pulses could stop reaching every shard (not built)
- [411](../411-what-the-fixes-cost-a-write.md) What the fixes cost a write
- [650](../650-the-ha-judges-failures-sorted.md) The HA judge's failures, sorted
- [795](../795-trying-to-break-ha-pairs.md) Trying to break HA pairs on a real cluster

## What the bugs taught

- [Electing an HA sender for each series, and why we gave it up](../essay-ha-elections.md)
