# GZ4: four chance stalls in a row deposed a leader

**Showed.** All three disks were quick, and stalled for 0.5 s in one sync of fifty. In one run of three minutes in thirty, the leader gave way to a peer that was no better.

**Cause.** [CX7](bug-CX7-a-leader-that-stutters-in-short-pauses.md) took 1.5 s of lost time for more than chance, and then a peer that had been calm for only 5 s would do.

**Fix.** Such a peer does only once the run has lasted 2.4 s. No leader gave way in the same thirty runs. A longer run of stalls cannot be told from a stutter. With 3 s, a stutter held up writes for 4.7 s.

**Test.** `replica.TestStoresWithBusyDisksKeepTheirLeader`, whose stalls are again without a limit.

**Cost.** When stores stutter in turn, the third gives way 0.5 s later.
