# RQ2: A rule that was moved by a restart got a stale marker on a series that was briefly absent

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** The new group recorded at 45, 65 and 85 s, and the old one wrote a marker at 78.
- **Cause:** After a restart the old definition is not known, so one trial of the successor decided.
- **Fix:** That of [RQ1](bug-RQ1-a-move-in-two-quick-steps-leaves-a-marker.md).
- **Test:** `TestASeriesThatIsAbsentAsARestartMovesItsRuleIsNotEnded`.
