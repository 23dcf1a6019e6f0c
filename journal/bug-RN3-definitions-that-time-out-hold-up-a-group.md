# RN3: a group whose definitions timed out did not catch up

**Showed.** After a stop of 8 minutes, each read of the definitions failed after 15 s. Three minutes later the group had made 4 of the 65 evaluations that it owed.

**Cause.** Since [RN1](bug-RN1-one-failed-read-cost-a-group-its-stop.md) such a group stayed outdated. It went on after 30 s, but read again before each evaluation.

**Fix.** After those 30 s it does without the definitions. What that costs its alerts is [RN2](bug-RN2-an-unedited-alert-without-its-definition.md).

**Test.** `rules.TestAGroupMakesUpForAStopThoughItsDefinitionsTimeOut`.
