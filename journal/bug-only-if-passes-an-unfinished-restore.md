# only-if: `restore --only-if` exits with 0 beside an unfinished restore

**Found by** a model that tested the operator's tools.

**How it showed.** After a killed restore, the same command with `--only-if` did nothing and succeeded. The stores then began as empty disks, and queries got 503.

**Cause.** Any file in the folder counted as a finished store.

**Fix.** A folder with the mark of a restore and no identity counts as empty, so `restore` runs again and `init` refuses. The restore also replaces the log that a killed one had begun. A half-made folder for `fanout up` is no success either.

**Cost.** None.

**Test.** `TestOnlyIfGoesOnBesideAnUnfinishedRestore`.
