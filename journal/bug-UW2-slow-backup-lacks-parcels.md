# UW2: A slow backup lacks samples that were set aside

**Found by:** a model that tested upgrades and restores. Release 0.2.0 has it too.

**How it showed:** With 60 s between two shards' snapshots, the restored cluster had 124 of 160 samples that only a standby had sent.

**Cause,** by reading: Each snapshot is opened in its turn. A parcel that is released after that of its series' shard, and before that of its deciding shard, is in neither.

**Still open.** There was no time to try a fix or to write a test. By reading:

- No order of shards helps, since a hash picks each group's deciding shard.
- Opening all snapshots first only narrows the gap. An unread one also lapses after 15 minutes, or after 10 s during a purge.
- A fix could wait, before it takes the backup's indexes, until all parcels from before the backup's time are stored or dropped.
