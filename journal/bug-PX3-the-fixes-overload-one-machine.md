# PX3: the fixes overload the one-machine set-up

**Showed.** `scripts/measure.sh one-machine --late-region` at `5f37f83` refused 3.5% of dashboards and 9.6% of rules, against 0.4% and none at `b2dd656`. The stores took 27.1 cores, not 23.5. That is one run of each.

**Cause.** Not known: the queries were not profiled. Likely parts are the verifying of every read (D2), which admission does not price, steps that are computed again (Q9), and the labels that each late sample reads.

**Open.** Nothing was tried, for want of time. The fixes stay, since a wrong answer is worse than a refusal.

**Test.** None but that command, which needs 32 cores and 125 GiB.
