# RQ6: Undoing a rename paged twice for one incident

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** It fired from 65 to 75 s under the new name, and again at 96. The recorded series had both groups' samples.
- **Cause:** The old group took its gap for an outage.
- **Fix:** A group with a farewell goes on where the other ended; see [480](480-store-that-a-rule-has-left.md).
- **Test:** `TestUndoingARenameRepeatsNoPageOrSample`.
