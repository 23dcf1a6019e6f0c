# XN5: a slow 503 made Prometheus drop its queue

**Found by** a model that tested real senders.

**How it showed.** Two stores died 7 s before a busy Prometheus reviewed its connections. It took the 8 s until its 503 for slowness, began to reshard, could not flush for a minute, and dropped 11,989 samples.

**Cause.** A write waited for a leader until its deadline, even where none could be elected.

**Fix.** A sender gets 503 once all holders but one have been silent for 0.6 s and that one knows of no leader, or all refuse their calls. That took 0.9 to 1.3 s on the fake clock. The results of rules and backfills wait as before.

**What failed.** A leader that was left alone named itself until it stepped down, so the 503 took 4 s. It now names nobody once it is out of touch with both peers.
And a link that was not yet open counted as refused, which failed the writes of a node that only stood still.

**Cost.** A loss of quorum for 1 to 8 s now gives senders a 503, which they retry. The wait is still 8 s if all three holders are silent, if they answer but cannot write, or if the write waits for something other than its commit, such as the table of placement.

**Test.** `TestASenderGetsItsAnswerSoonWithoutAQuorum`.
