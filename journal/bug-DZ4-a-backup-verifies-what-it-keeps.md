# DZ4: a backup verifies what it keeps

**Showed.** One block on one store was cut to 0 bytes. `fanout backup --keep 1` then said that it was complete, and deleted the last good backup. `restore` refused the new one.
In a test, a piece that was misread between the store's two checks ([DX2](bug-DX2-a-backup-verifies-a-file-at-both-ends.md)) was kept too, and later backups would have shared it.

**Cause.** Only the store verified a file, when it was asked for a piece, and by another read of its disk. An empty file has no pieces. The catalogue's checksum was of whatever arrived.

**Fix.** The command refuses an empty file, and checks the very bytes that it stores against their file's own checksums (`mapped.Checker`). If they fail, it copies another replica.

**Test.** `TestABackupKeepsNoBytesThatFailTheirFilesChecksum`, `TestACheckerPassesOnlyWhatWasWritten`.

**Cost.** The command holds 1/256 of each file that it is copying.
