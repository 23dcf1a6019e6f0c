# K57: three rare faults stall writes for over 5 s (open)

**Found by** the models that tested [slow leaders](essay-slow-leaders.md) and [clogged links](essay-clogged-links.md), and [the second audit](179-audit-with-a-second-judge.md).

**Showed.** 5 to 13 s if every disk is very slow only while its store leads. 5.6 s when a firewall forgets the links. 5.8 s beside three pauses in a row.

**Cause.** In the first, about four changes of leader pass before the stores learn that the lead is the burden.

**Tried.** Nothing new. With no rule on slow leaders at all, the first case still stalled for 10 s.

**Test.** `replica.TestKnownDisksThatAreVerySlowOnlyInTheLeadStallNoWrite` has the first case, which stalls for 11 s. The other two have none.
