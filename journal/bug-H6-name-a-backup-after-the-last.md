# H6: a backup deleted itself

**Showed.** After one backup with clocks a year ahead, `--keep 1` deleted each new one, and `restore` took the old.

**Cause.** Backups were ordered by their wall-clock names.

**Fix.** A name is the time, or a millisecond after the last name if that is later.

**Test.** `backup.TestABackupComesAfterTheLastWhateverTheClockSays`.
