# K25: a store that is restored with its memory takes its old disk for current

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**How it shows.** Two stores acknowledge writes while the third is down. One of the two stops, and the other goes back to a snapshot of its virtual machine. With the third it then serves without those writes.

**Cause.** The marks in shared memory go back with the disk, and vouch for it.

**Why there is no fix.** The two running stores have the same disks, memory and messages as if the restored one had been paused, and the absent one had stopped, when the snapshot was taken. In that run they must serve. Without marks it is the same, since the snapshot has the running process. Some hypervisors tell a guest of a restore; that was not tried.

**Failed attempt.** With marks ignored, the test passes, since it starts the process again. But `TestAKilledStoreRejoinsBesideOneThatHasJustGoneSilent` then fails, and that takes only ordinary faults.

**Test.** `replica.TestKnownAMachineThatIsRestoredWithItsMemoryLosesNothing`.

This holds only if the third store has not heard from the machine since the snapshot. [730](730-a-process-that-wakes-heeds-its-peers.md) mends the other case.
