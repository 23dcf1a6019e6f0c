# RU11: An edit counted series twice if a namesake was added with it

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** A total of 30 was recorded as 40, and paged.
- **Cause:** Any new namesake was taken for a move.
- **Fix:** See [417](417-find-a-successor-by-running-it.md).
- **Test:** `TestARuleThatIsEditedAsANamesakeComesIsNotCountedTwice`.
