# CX10: the fault `rules` looked before rules were to resume

**Showed.** With seed 5063, no group had an evaluation from after the last outage, 31 s after it.

**Cause.** The test was wrong. P57 demands that rules wait for the senders, and gives no time. The documents do: as long as the outage lasted and 10 s, from 20 s to 70 s. The fault's last two outages
count as one of 22 s, and the audit came 30 s after it whatever its length: the least wait, and 10 s.

**Fix.** The audit comes after the documented wait for the outage that was injected, and the same 10 s. It demands the same evaluations as before, and the faults and their times are the same.

**Test.** The fault, with that seed.
