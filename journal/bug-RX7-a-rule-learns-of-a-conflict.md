# RX7: a rule learns of a conflict, and does not fail of it

**Showed.** With 25,000 rules, alerting rules failed with "in conflict with a stored sample" at each start and handover.

**Cause.** Since [R3](bug-R3-store-a-groups-state.md) the write path looked for conflicts before it had counted them. So it reported none, and then returned them as an error.
Of two nodes that made one evaluation, neither ever learned that it was the second, and both told Alertmanager. The rules' tests have their own stores, and could not see that.

**Fix.** A conflict is noted where the receipt is read.

**Test.** `ingest.TestARuleLearnsOfAConflictAndDoesNotFailOfIt`.
