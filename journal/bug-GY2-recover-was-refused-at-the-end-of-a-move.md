# GY2: `fanout recover` was refused if the power went at the end of a move

**Found** by a model that tested growth and repairs.

**Showed.** With one store or the move's zone gone for good, every store said that two others might be going on by themselves. One of those could be running.

**Cause.** The outgoing voter counted towards a quorum out of reach, but was never counted as in reach. And any two of the four voters passed for a quorum, even the outgoing one with its successor.

**Fix.** An outgoing voter that answers is a partner of the recovery: its log counts, and it pledges. Each side of a joint configuration is judged by itself, also just after its end.
Only a store whose log still has the joint configuration can tell the latter, so another may refuse as before.

**Cost.** None.

**Test.** `replica.TestARecoveryGoesOnFromTheEndOfAMove`. Three of its four cases failed before.
