# GV2: damaged samples without a log were deleted unread

**Showed.** In simulation. A replica had lost its log, and its samples did not load. When it gave way, was refilled, or heard that its shard had moved, it deleted them without a copy, and without knowing that a peer had them.

**Cause.** A machine that had not loaded passed for an empty one, although its files are kept, and most are sound.

**Fix.** It says so. With no committed entry in the log to judge them by, they are set aside.

**Test.** `replica.TestDamagedSamplesWithoutALogAreSetAside`, `TestDamagedSamplesWithoutALogAreSetAsideBeforeARefill`, `shard.TestAMachineSaysThatItKeepsFilesWhichItCouldNotLoad`.

**Cost.** A store with both kinds of damage leaves a copy for an operator to delete, and fetches all of the shard.
