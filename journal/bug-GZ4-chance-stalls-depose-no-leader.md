# GZ4: four chance stalls in a row deposed a leader

**Showed.** All three disks were quick, and stalled for 0.5 s in one sync of fifty. In one run of three minutes in thirty, the leader gave way to a peer that was no better.

**Cause.** [CX7](bug-CX7-a-leader-that-stutters-in-short-pauses.md) took 1.5 s of lost time for more than chance, and then a peer that had been calm for only 5 s would do.

**Fix.** Such a peer does only if the leader had itself been calm for 5 s before the run, or once the run has lasted 2.4 s. Those cannot be told from a stutter.
Always waiting for 2.4 s was tried: a write then took 4.7 s in the fault `stutter`, of the 5 s that are allowed.

**Test.** `replica.TestStoresWithBusyDisksKeepTheirLeader`, whose stalls are again without a limit.

**Cost.** A leader that had just been held up before it began to stutter may give way 0.5 s later.
