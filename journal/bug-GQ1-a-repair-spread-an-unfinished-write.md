# GQ1: kills during an election had two replicas set aside

**Showed.** In simulation, with sound disks. A leader that was cut off died with an unfinished write. The store that elected the next leader was killed before it had that one's first entry.
It restarted, and copied the old leader's log while the new one was down. After one more restart, it and the old leader both set their replicas aside, although nothing was lost.

**Cause.** Since [GM2](bug-GM2-a-folder-that-is-put-back-loses-its-last-write.md), an entry that two voters were found with is not overwritten. But a repair copied the best log in reach,
even if its poll had shown a better one. So it could spread an entry that was due to be overwritten.

**Fix.** A repair copies only a log that reaches the end of the poll's best. It could not have joined on any other.

**Test.** `replica.TestKillsDuringAnElectionSetNothingAside`.

**Cost.** While the store with the best log is away, a replica that waits for it no longer copies ahead from the third. After 40 s away, in simulation, it then joined 2 to 3 s later, and `fanout recover` on it took 2 s longer.
