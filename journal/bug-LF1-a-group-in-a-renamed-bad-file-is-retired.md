# LF1: A group that a restart moves to a file with a typo is retired (open)

**Found by:** a model that tested the fixes of rules that move and return.

**How it showed:** After a rollback 45 s later, the recorded series lacked 32 s, and a firing alert was pending again.

**Cause, by reading:** Since the fix of RQ5, a refused file spares only the groups that were stored with its path.

**Why it is open:** No fix has been tried. RQ5's fix stays, since any bad file then kept all removed groups, which paged at their return.

**Test:** `TestKnownAGroupThatMovesToABadFileIsNotRetired` in `internal/rules`.
