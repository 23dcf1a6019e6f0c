# GY2: one of two voters saves its samples before it drops its log

**Showed.** A shard went on from two old disks (H19), with two voters. One of them got its latest disk back. The copy that it set aside lacked the writes since its last checkpoint, and could not be put back.

**Cause.** So as not to keep the shard waiting, such a replica starts its log where its peer's starts. It learns only later whether the peer has what it had committed, and by then those entries were only in memory.

**Fix.** It first applies and saves all that it has committed. A copy whose log does not go on from its samples starts from the samples.

**Test.** `replica.TestTheLatestDiskIsSetAsideHoweverItCatchesUp`.

**Cost.** Writes wait for one checkpoint, if one of only two voters is behind the start of the other's log.
