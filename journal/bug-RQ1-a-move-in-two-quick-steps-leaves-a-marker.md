# RQ1: A rule that was moved by two quick calls got a stale marker

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** The new group recorded at 54 and 74 s, and the old one wrote a marker at 77. A reader's alert was resolved for 18 s.
- **Cause:** The old group decided at the edit that the series had no successor, and ended them up to an interval later.
- **Fix:** The evaluation that would end them looks again, for a successor and for later samples.
- **Missed at first:** Looking only for later samples misses a new group that is not due yet.
- **Cost:** One read after a removal, and a second trial of each namesake.
- **Test:** `TestASeriesThatAnotherGroupHasGoneOnWithIsNotEnded` and `TestARuleThatIsMovedInTwoStepsWaitsForItsNewGroup`.
