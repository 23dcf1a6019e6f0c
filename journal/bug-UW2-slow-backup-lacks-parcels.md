# UW2: A slow backup lacks samples that were set aside

**Found by:** a model that tested upgrades and restores. Release 0.2.0 has it too.

**How it showed:** With 60 s between two shards' snapshots, the restored cluster had 124 of 160 samples that only a standby had sent.

**Cause:** Each snapshot is opened in its turn. A parcel that is released after that of its series' shard, and before that of its deciding shard, is in neither.

**Fix:** A backup's point names the parcels that wait, and has its indexes from after that list. A parcel that it leaves out is therefore in the snapshots of its series' shards, if it was stored.
After the last snapshot the command takes another point. A parcel that is still there is in its deciding shard's snapshot. If any has gone, the command copies again, and shares the files that it has.
Only parcels of the first point count, so the rounds end. The script now gets 160 of 160.

**What was rejected,** by reading:

- No order of shards helps, since a hash picks each group's deciding shard.
- Opening all snapshots first only narrows the gap. An unread one also lapses after 15 minutes, or after 10 s during a purge.
- Waiting for all older parcels before the first snapshot delays every backup beside a pair with churn. A parcel may wait for three quarters of the late window, and one that is stuck would stop all backups.

**What it does not cover.** A restored cluster judges a parcel by the scrapes that the backup has. So a standby's series that was then under three scrapes old can still be dropped as brief (IX4).
A sweep that falls between two snapshots may still lack some markers. That was not run. Stores of 0.2.0 list no parcels.

**Cost:** A point asks each shard's leader for its parcels. Beside a pair that has any, a backup may take a second round or more, which copies only new files. Those that a round replaces stay until a run with `--keep`.

**Tests:** `TestABackupHasTheSamplesThatWereSetAsideWhenItBegan` in `internal/cli/backup`, and `TestAParcelIsListedUntilItsSamplesAreStored` in `internal/ingest`.
