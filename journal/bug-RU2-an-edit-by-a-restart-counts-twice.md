# RU2: An edit that came by a restart counted series twice beside a namesake

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** A total of 30 was recorded as 40, and paged.
- **Cause:** To a node that had just started, every namesake looked new, and so like a move.
- **Fix:** See [417](417-find-a-successor-by-running-it.md).
- **Test:** `TestARuleThatIsEditedByARestartIsNotCountedTwice`.
