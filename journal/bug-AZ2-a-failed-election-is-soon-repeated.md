# AZ2: after one slow sync, a failed election was not repeated for 20 s

**Showed.** In simulation, as a result of [TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md). Both followers had one sync of 5 s, and the leader died meanwhile. In 4 of 40 runs writes stopped for over 5 s, and up to 24 s, although the disks were quick again.

**Cause.** A candidate waits four times its voter's slowest recent sync. It went on waiting when that voter had refused, as in a split vote, or when the request may have been lost.

**Fix.** A refusal ends the longer wait, and there is none on a link that loses packets. The longest stall in those runs is 4 s, as before TX5.

**Test.** `replica.TestAFailedElectionAfterOneSlowSyncIsSoonRepeated`.
