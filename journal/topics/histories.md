# Recovery, restores and backups

## In force

- [112](../112-keep-two-histories-apart.md) Keep two histories apart, unless one has provably ended
- [091](../091-fork-only-with-every-quorum.md) Begin a new history only with a store of every quorum
- [093](../093-ask-every-store-before-a-rollback.md) Ask every store before a rollback, and order forks by time
- [111](../111-ask-every-store-and-name-the-founding.md) Recover only with every store, and let a cluster's name fix where it is founded (the second is undone: see H3)
- [426](../426-call-the-roll-once-for-all.md) Ask every store again, and call the roll once for all
- [339](../339-ask-again-on-a-new-link.md) Repeat a roll call on a new link
- [088](../088-back-up-files-and-restore-an-old-disk.md) Back up a replica's own files, and restore them as an old disk
- [770](../770-read-as-far-back-as-every-shard-is-whole.md) Read only as far back as every shard is whole

## Replaced, wholly or in the main

- [200](../200-ask-recorded-holders-and-three-bystanders.md) Ask a shard's recorded holders and three bystanders, not every store

## What the bugs taught

- [A shard's histories have ancestors, and no rank](../essay-histories.md)
- [What query nodes remember of the shards](../essay-query-node-memory.md)
- [Commands that reported success](../essay-backups-and-imports.md)
