# PU1: overlapping purges starved each other

**Found by** a model that followed a lead about purges.

**How it showed.** Beside a call of `clean_tombstones` every 300 ms, another got 503 after its 60 s, with no fault.

**Cause.** Each call began a purge, and then waited until no replica was purging at all.

**Fix.** A call first waits for the running purge, and then for 300 ms, in which that one's callers see its end. So calls that overlap begin the next one together. The same case took 2.8 s in three runs of three.

**Not chosen.** Waiting only for the call's own entry. The log, the index and the blocks each know only whether the last purge is done.

**Cost.** A call takes 300 ms longer. Just after a deletion it waits for two purges in turn, of which the second has only what has expired or was refused.

**Test.** `e2e.TestLaterPurgesDoNotHoldUpAnEarlierOne`.
