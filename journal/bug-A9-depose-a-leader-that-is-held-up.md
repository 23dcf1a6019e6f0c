# A9: a stuttering leader held writes

**Showed.** With the leader paused for 1.1 s at a time, up to 91 of 300 writes took over 5 s.

**Cause.** Only 1.2 s of silence deposed a leader, and a shorter pause counted as steady, so it got the lead back.

**Fix.** A store whose loop is held up twice in 3 s for 0.6 s steps down and avoids the lead, if a peer's ticks have all been on time for 20 s. Stores that are all starved keep their leader. The slowest write now takes 2.8 s.

**Test.** `replica.TestALeaderThatLimpsGivesWayForGood`; `TestStarvedStoresKeepTheirLeader` is unchanged.

**Cost.** It does not help on a machine so busy that no peer is prompt.
