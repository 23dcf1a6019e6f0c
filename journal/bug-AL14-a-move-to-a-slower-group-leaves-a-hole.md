# AL14: A rule that moved to a slower group left a hole in its series

A lead of a model that tested rules, on 0.2.0.

- **How it showed:** The series got a stale marker between its last sample in the old group and its first in the new. A greater query offset did the same.
- **Cause:** The retirement waited for two of the old group's intervals.
- **Fix:** It also waits, for up to an hour, until each group that has gained the rule has recorded for a later time.
- **Cost:** Series that do end in such a move get their markers later.
- **Test:** `TestARuleThatMovesToASlowerGroupLeavesNoHole`.
