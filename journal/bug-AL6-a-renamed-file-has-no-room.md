# AL6: A renamed rule file had no room beside its old self

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A renamed rule file had no room beside its old self.
- **Cause:** A retiring group kept its reservation.
- **Fix:** Retiring series count toward the node's memory, but not toward the groups' part.
- **Cost:** Requests have less memory for that time.
- **Test:** `TestARenamedFileHasTheRoomOfItsOldSelf`.
