# Q14: a replica that lacks a write that the query node has heard of cannot vouch

**Showed.** 35 s after a late write, one query node counted 2 series and then 1.
**Cause.** `Cover` asked for such writes only while some replica in reach had them, and otherwise fell back.
**Fix.** No fallback. A write counts once it is 4 s old: any sooner, a leader that paused just after a commit would stall every query of the present until the election.
Those 4 s count back from the newest safe time heard. So if a shard's last commit follows the write within 4 s, a lone replica that lacks it still answers, for the 30 s of [A7](bug-A7-a-lone-replica-answers-for-30-s.md).
**Test.** `feed.TestAReplicaThatLacksAWriteThatWasHeardOfCannotVouch`, which used to ask for the fallback.
**Cost.** 503, where there was an answer without that write.
