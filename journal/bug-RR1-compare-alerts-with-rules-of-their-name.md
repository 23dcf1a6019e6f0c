# RR1: a rule without state compared each alert of its name with all rules

**Showed.** 250 groups had the same 100 alerting rules under different labels, and 1,000 alerts. With no stored state, as after a renaming of their file, reading the alerts took 174 s of CPU. It had taken 26 s.

**Cause.** The fix of [RT1](bug-RT1-for-counts-from-when-a-group-is-added.md) asks whether a series with other labels is another rule's, and went through all 25,000 rules for each.

**Fix.** It went through the rules of that name: 28 s. Since [RS1](bug-RS1-an-alert-that-is-edited-during-a-stop.md) it does not ask at all.

**Test.** `rules.TestARuleWithoutStateDoesNotCompareEachAlertWithAllRules`, which goes by CPU time.
