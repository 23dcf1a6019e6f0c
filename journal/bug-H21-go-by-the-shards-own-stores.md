# H21: a query node goes by the log of a shard's own stores

**Showed.** Retired stores with an old disk, no tombstone and an old topology revived a shard that had moved, and answers lacked 50 of 50 writes.

**Cause.** The revived group has the same history, and a query node took the word of whichever store answered first.

**Fix.** A new query node learns a shard's log from the stores that its topology names. It neither reads nor writes a replica whose log has parted from that.
When the revived group learns of the move, its replicas set their data aside before they retire. If either group has committed past the other's configuration, both stop until `fanout recover` chooses.

**Test.** `feed.TestANewNodeGoesByTheLogOfTheShardsOwnStores`, `replica.TestWhatARevivedGroupHasTakenIsSetAside`.

**What stays.** A query node that has the old topology too uses the revived group, unless it has ever heard the log go on beyond those disks ([H19](bug-H19-remember-what-two-old-disks-lack.md)). Nothing in their reach differs from an empty disk beside a dead store, so that cannot be prevented; `TestKnownRetiredStoresReviveNothing` shows it.

Since [731](731-hold-a-poll-to-the-marks.md), that also takes a reboot of the machines with the bad disks, whose marks otherwise stop the group.
