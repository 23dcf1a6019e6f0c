# D10: a patrol watches the folder

**Showed.** A block was deleted under a running store. 300 checkpoints later its manifest still named it, and the store was ready.

**Cause.** The scrub read mappings, never names, and ran only after flushes.

**Fix.** Every 4 s a shard lists its folder, and verifies 1 MiB of its files, which it opens by name. A flush and a snapshot check the names too. A missing file or folder is damage, and a restore makes the folder again.

**Test.** `TestAnIdleFolderIsWatched`, `TestNoCheckpointOrSnapshotNamesAMissingFile`.

**Cost.** Each shard reads up to 256 KiB a second.
