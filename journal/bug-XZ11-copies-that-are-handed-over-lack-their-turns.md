# XZ11: copies that are handed over lack their turns (open)

**Found by** a model that put other testers' leads to the test.

**How it shows.** A pair's series are deleted after a backup, and begin again in their job's window. Another shard is restored, and hands its old copies over. All 57 restored series then read as the standby.

**Cause.** The taker dropped the group's sealed turns at the deletion (`turnsPart.erase`), and `catcher.handOver` sends none. Without turns, senders rank by name.

**Proposed fix, not tried for lack of time.** Send the turns with the copies, and have the taker put them before its own. That changes `Apply`, so it needs a cluster version.

**Test, expected to fail.** `store.TestKnownCopiesThatAreHandedOverKeepTheirLeader`.
