# DV2: a failed sync is not believed later

**Showed.** On ext4, over a device that refused writes for a moment: a sync of the log failed, and the process ended before its next write. The next process replayed that batch, and appended others, which it synced.
After a remount the log was damaged at that batch, and all of those were cut off. Stores that share failing storage would all lose them.
By reading: a download whose sync had failed was resumed, verified and installed.

**Cause.** Linux keeps the pages of a failed sync readable, and counts them as written. A later sync succeeds without them.

**Fix.** The log cuts such a batch off at once. In case the process is killed first, a start drops the last segment from the page cache before it reads it. A download deletes the file.

**Test.** `TestAFailedSyncLeavesNothingToRead`, `TestARestartBuildsOnNoBatchWhoseSyncFailed`, `TestADownloadResumesNoFileWhoseSyncFailed`.

**Cost.** After such a kill, ext4 may refuse to read those pages until it is mounted again. The log then counts as [unreadable](bug-D9-an-unreadable-log-is-set-aside.md).

**A download that is killed in such a sync** is still resumed and installed. That is no more than damage to one replica's disk, and breaks neither P45 nor P46.
While the pages are in memory they are right. Once they are dropped, what the disk gives fails the checksums that every read checks, even if it was [another file's](bug-DV1-a-file-is-sound-only-under-its-name.md),
and the replica is copied again; the patrol finds what nobody reads. The source has those bytes on its own disk. The log differed: there, later writes that existed nowhere else were cut off behind the damage.
