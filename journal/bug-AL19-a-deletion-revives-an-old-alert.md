# AL19: After a deletion, a takeover revived an alert that had ended long ago

Suspected by a model that tested rules, and shown by another in a simulation.

- **How it showed:** An alert had ended 18 minutes before. Its cause returned for 70 s at a takeover, and it paged in spite of `for: 2m`.
- **Cause:** The fix of UQ1 takes the alerts of the last state that is whole. Deleting one alert leaves none whole since that began, and ends are stored for only 15 minutes.
- **Fix:** An alert whose `ALERTS_FOR_STATE` has had a stale marker since is left out.
- **Cost:** One more read, within the same 5 s.
- **Test:** `TestADeletionRevivesNoAlertThatEndedLongAgo`.
