# A12: a new leader stepped down at once

**Showed.** In one simulated run of over 100,000.

**Cause.** It judged its quorum by an earlier term's answers.

**Fix.** That was mended before (entry 037). The manual still listed it, and no longer does.

**Test.** `replica.TestANewLeaderDoesNotJudgeItsQuorumByAnEarlierTerm`.
