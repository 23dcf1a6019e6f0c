# LF1: A group that a restart moved to a file with a typo was retired

Found by a model that tested the fixes of rules that move and return, on `f8cfa09e`.

- **How it showed:** After a rollback 45 s later, the recorded series lacked 32 s, and a firing alert was pending again.
- **Cause:** Since the fix of RQ5, a refused file spared only the groups that were stored with its path.
- **Fix:** It also spares those whose name is among its words. If it cannot be read, it spares those whose own file is gone.
- **Not chosen:** To spare every group whose file is gone. Deleting a file beside any bad one would bring RQ5 back.
- **Cost:** Up to 64 KiB for each refused file. A removed group is not retired while a refused file happens to have the longest word of its name.
- **Test:** `TestAGroupThatMovesToABadFileIsNotRetired`.
