# XZ5: one wrong clock ends the delete delay

**Found by** a model that tested leads.

**How it showed.** The wall clock of shard 0's leader jumped by an hour, and objects went within 116 s under a delay of 240 s.

**Cause.** The pruner measured the delay by its store's wall clock.

**Fix.** It goes by shard 0's clock, which runs on monotonic time and follows no jump. A gap that no operator has confirmed is added to the delay.

**Cost.** After a stop of over a day, deletion is later until `--confirm-gap`.

**Test.** `TestOneWallClockDoesNotEndTheDeleteDelay`.
