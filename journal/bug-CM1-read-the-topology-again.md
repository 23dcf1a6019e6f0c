# CM1: a node that once failed to read a new topology never followed it

**Showed.** In a mix of faults, a store was out of file descriptors in the second when a peer was retired. It kept the old topology after that had passed, so three shards
stayed in mid-move, and their backfill got 503, until the run ended. No sample was lost.

**Cause.** The file counted as seen by its time and size, whether or not it had been read. An I/O error, or permissions that were set right afterwards, would do the same.

**Fix.** A file that could not be read is tried again each second. One that was read and refused still waits for its next change.

**Test.** `TestATopologyFileThatCouldNotBeReadIsTriedAgain`, in `cmd/fanout`.

**Cost.** A line in the log each second while the file cannot be read.
