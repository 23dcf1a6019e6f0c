# AL16: A state that had no room made its whole group fall behind

Found by CI, in `e2e.TestAlertsThatCannotBeTakenOverStayFiring`.

- **How it showed:** Two minutes after the cause of 4,000 alerts had ended, their rule had not recovered.
- **Cause:** The group read the state twice for each evaluation. If that took longer than the interval, it fell ever further behind, and did not reach the time at which the result would fit.
- **Fix:** After a failed try the rule rests for twice as long as that took, and at most a minute.
- **Cost:** It may recover later by that rest. The other rules are still late by one try.
- **Test:** `TestAStateWithNoRoomThatIsSlowToReadHoldsUpNoRule`. Without the fix the group is 74 s behind after 100 s.
