# YZ2: A backlog of series that return is refused (open in part)

**Found by** a model that tried to break the fix of [YS1](bug-YS1-a-late-job-escapes-the-limits.md), which had brought this part of XN4 back. `8d057ec8` has it too.

**How it showed.** Seven tasks took turns, each with the same labels every time. After an outage, 2,630 of 11,210 samples got 400 under a limit that the job had never reached.

A backlog that took several periods to drain lost some too (YZ5), and the same fix ends that after an outage of the cluster.

**Cause.** Every series that had arrived before the current period was judged as a timely one, also one that had long been idle.

**Fix.** Not for samples from before the end of the cluster's last outage. Those come to an end, so no sender can stay among them.

**What is left.** If only the sender was away, an old idle series looks like one that a late sender keeps writing. Telling them apart needs a mark on each series that a backlog has written in the last period, which was not tried.

**Tests:** `TestSeriesThatReturnInAnOutagePassNoLimit`, and `TestKnownSeriesThatReturnWhileTheirSenderIsAwayPassNoLimit`.
