# BV6: a regular expression in a template outlasted the template's time

**Showed.** `printf "%5000d" 1 | reReplaceAll " *x| " ""` took a fifth of a second or more, and the time grew by the square of the length. The group waited for it, and it held a core.

**Cause.** Go's `regexp` cannot be interrupted, but for a match that reads through a reader. A replacement is many matches, each of which must see the text before it.

**Fix.** `pattern.Searcher` makes each match through a reader. It resumes one byte early, with an expression that first takes that byte.

**Test.** `rules.TestATemplatesExpressionEndsWithItsTime`, and `pattern.TestASearcherFindsWhatTheLibraryFinds` for the same matches as Go's.

**Cost.** `match` and `reReplaceAll` compile their expression several times, and use the slowest of Go's matchers.
