# Settings, retention, deletion and the bucket

## In force

- [970](../970-keep-cold-days-in-a-bucket-behind-stubs.md) Keep cold days in a bucket, behind stubs
- [980](../980-cut-shorter-retentions-out-of-shared-blocks.md) Cut shorter retentions out of shared blocks
- [981](../981-each-node-goes-by-its-own-file-but-for-retention.md) Each node goes by its own file of overrides, but for retention
- [044](../044-let-shard-0-decide-the-settings.md) Let shard 0 decide the settings, and the feed spread them
- [045](../045-hide-now-and-delete-a-day-later.md) Hide expired samples at once, and delete them a day later
- [416](../416-one-floor-for-expiry.md) Shards delete expired samples behind one floor
- [352](../352-delete-whole-series-by-id.md) Delete whole series by id, and keep the old layout for pins
- [771](../771-tombstones-go-by-sample-time.md) Tombstones go by sample time
- [772](../772-erase-all-metadata-without-series.md) Erase all metadata that has no series
- [773](../773-exemplars-live-in-their-series-shard.md) Exemplars live in their series' shard
- [900](../900-export.md) `fanout export` writes blocks from remote read
- [751](../751-an-admin-port-on-loopback.md) Change settings at a port on loopback, and at no open address by default
- [1040](../1040-shards-ask-for-the-settings-at-once.md) Shards ask for the settings at once, and not in turn
- [1200](../1200-only-a-stated-wish-shortens-a-retention.md) Only a stated wish shortens a retention
- [1210](../1210-prove-whose-the-bucket-and-its-objects-are.md) Prove whose the bucket and its objects are

## Replaced, wholly or in the main

- [353](../353-keep-exemplars-on-the-query-nodes.md) Keep exemplars on the query nodes
- [465](../465-an-exemplar-knows-which-series-it-came-with.md) An exemplar knows which series it came with

## Measurements, audits and attempts

- [990](../990-test-the-ways-of-dropping-history-together.md) Test the ways of dropping history together

## What the bugs taught

- [Settings and retention must have one source](../essay-settings.md)
