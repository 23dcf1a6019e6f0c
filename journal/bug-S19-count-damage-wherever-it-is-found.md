# S19: damage is counted wherever it is found

**Showed.** A damaged manifest or log, found at a start, left the metrics of `FanoutDiskTrouble` at 0.

**Cause.** Only an open DB counted damage.

**Fix.** It is also counted at a start, in a backup's read, and when ids differ. The log has `fanout_log_corruptions_total`. The alert also fires for a count that a new process starts with, which `increase` cannot see.

**Test.** `TestFilesThatWereSetAsideAreCountedAndTakenBackOnceSound`, `TestAnUnreadableLogIsGivenUpOnlyWhenAllPeersHaveTheirs`.
