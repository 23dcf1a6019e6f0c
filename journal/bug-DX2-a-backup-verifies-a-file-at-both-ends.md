# DX2: a backup verifies a file at both ends

**Showed.** In a test: a file that was damaged after a backup had read its first piece went into the backup, which only a restore would then have refused.

**Cause.** A file was verified only before its first piece.

**Fix.** It is verified again before its last.

**Test.** `TestABackupGetsNoFileThatWasDamagedWhileItWasRead`.

**Cost.** A file of more than one piece is read a third time.
