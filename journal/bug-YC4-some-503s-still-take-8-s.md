# YC4: Without a quorum, some writes still wait 8 s for their 503 (open)

**Found by** a model that tried to break the fix of XN5.

**How it shows.** All three stores are paused, or one is dead and another is back with an empty disk. Each 503 takes 8 s, which is what made Prometheus drop its queue in XN5. That loss was not run for these cases.

**Cause.** `Link.WhileQuorum` gives up only if one holder answers, or all refuse. The silence of all may be the query node's own trouble, and two that answer may be about to elect.

**Not yet tried.** Once one write has waited in vain, later ones could be refused at once until the shard answers.

**Test:** `TestKnownASenderGetsItsAnswerSoonWhileAllStoresHang`.
