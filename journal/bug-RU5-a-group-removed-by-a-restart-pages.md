# RU5: A group that was removed by a restart paged for its absence when it returned

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** It paged for 30 s in which it had not existed.
- **Cause:** Only a running owner ended a group's definitions. Nor did its series end (RU6, which is [LD2](bug-LD2-a-restart-forgets-a-retirement.md)).
- **Fix:** A node that finds a group left over ends them at once.
- **Cost:** One more read and write.
- **Test:** `TestAGroupThatIsRemovedByARestartDoesNotPageOnItsReturn`.
