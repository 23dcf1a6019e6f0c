# AL7: A rule whose state had no room after a takeover was never evaluated

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A rule whose state had no room after a takeover was never evaluated.
- **Cause:** Only an evaluation could shrink the state.
- **Fix:** Once its result fits, the rule takes the state and ends the rest. `TestNoRoomForAlertsStopsNoOtherRule` had demanded the bug, with an empty result, and now has a result that does not fit. So had `e2e.TestAlertsThatCannotBeTakenOverStayFiring`, which now also ends the cause and waits for the alerts to end.
- **Cost:** The state passes the groups' part of memory until those alerts have ended.
- **Test:** `TestARuleWhoseStateHasNoRoomRunsOnceItsResultHas`.
