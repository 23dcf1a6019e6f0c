# RX2: a state that lies ahead is not told again

**Showed.** A node that took a group over while the wall clocks were set back told Alertmanager the past again: ended alerts fired, and firing ones ended.

**Cause.** It read the state as of its clock. The coming times had marks already, so each evaluation took itself for the second, and adopted the old state.

**Fix.** A group that resumes reads its last mark up to the later of the two clocks. It then waits for the clock with its alerts firing, as one that was running does.

**Test.** `rules.TestAStateThatLiesAheadIsNotToldAgain`.

**Cost.** A restart of the query nodes no longer ends that wait: see [RX5](bug-RX5-rules-wait-out-a-correction-backwards.md).
