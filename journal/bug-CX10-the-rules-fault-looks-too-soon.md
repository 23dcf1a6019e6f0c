# CX10: the fault `rules` can look before rules have resumed

**Showed.** With seed 5063, no group had an evaluation from after the last outage, 31 s after it.

**Cause.** The fault's last two outages are 1 s apart, and count as one of 22 s. Rules then wait that long and 10 s for senders, as they are meant to, and the checker waits 30 s whatever the outage. With the seed of CI the outage is 5 s shorter.

**Fix.** None: the checker is unchanged. A copy that looked 20 s later, and demanded the same evaluations, passed with that seed. So they are late, and not missing.
