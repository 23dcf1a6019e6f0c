# WR7: an alert did not end while a replaced node still recorded its source

**Found by** a model that tested the fix of [RS4](bug-RS4-readers-of-a-bad-file-go-on.md), which caused it. 0.2.0 does not have it.

**Showed.** A replaced query node was left running, and went on with a file that was bad on its successor. An alert on that file's series still fired 355 s after they read 0.

**Cause.** A group counted as stopped if no live member had it, and a replaced node is no member.

**Fix.** The group must also have missed an evaluation by the time of the reader's. If it has not, its file cannot be why a result is gone. A node that the topology lacks gets 5 s more, since no reader waits for its evaluation that is under way.

**Not chosen.** To give every source that slack, or a second interval, would resolve an alert with a short range after a restart.

**Cost.** By reading, an alert can still be kept if the replaced node is over 5 s late with each evaluation, or if the source's node is listed, cut off from the reader's, and always in the middle of an evaluation when the reader looks. And if a replaced node stops, an alert whose result vanishes within 5 s of the first missed evaluation is resolved.

**Tests.** `rules.TestAnAlertEndsWhileAReplacedNodeRunsItsSource`. `TestAnAlertWithAShortRangeOutlastsItsSourcesBadFile` passed before too, and is there for the other direction.
