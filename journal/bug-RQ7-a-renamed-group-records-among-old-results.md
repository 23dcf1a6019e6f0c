# RQ7: A group that was renamed and edited at once recorded among its old results

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** A sum was 2 for 1 during 15 s, and a series read 1, 100, 1, 100.
- **Cause:** Each new group began 15 s back.
- **Fix:** One that takes over rules goes back no further than its predecessor's first missed evaluation.
- **Missed at first:** After a restart the old series still ended up to 5 s late, in 20 of 60 stories. They now end no later than the load that lacked their group.
- **Cost:** Up to two more reads when such a group starts.
- **What is left:** While some nodes have the old file and others the new, both groups run. Nodes may have different files for good, and until the rollout ends it looks just like that: two groups that record one metric with different labels, each loaded on one node. Holding either back would lose its results in that case.
- **Test:** `TestARenamedGroupRecordsNothingAmongItsOldResults`. `TestKnownAnUnevenRolloutRecordsUnderOneNameAtATime` is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
