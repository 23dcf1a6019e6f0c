# XK7: a restored shard has another HA leader (open)

**Found by** a model that tested quorums and restores. The developers had seen the disagreement before, as UL7 ([710](710-every-shard-gets-every-pulse.md)).

**How it shows.** One sender led at the backup, and the other has taken over since. After one of three shards was restored, 5 of 40 pods had two phases and 7 had none, three scrapes later and again 30 s on.

**Cause.** Each shard derives the turns from the pulses in its own log. The restored one lacks those of the takeover, so there the former leader is still the longest alive.

**Proposed fix, not tried for lack of time.** Have a restored shard copy another's pulses and turns before it serves.

**Test, expected to fail.** `store.TestKnownARestoredShardFollowsTheSameHALeader`.
