# FB3: a refused series' metadata outlasts its deletion (open)

**Found by** a model that tested the fix of GY6.

**How it showed.** A write had metadata, and its only sample got 400. After a deletion by `job` or by a pattern of names, and a purge, the name and help were still there.

**Cause.** A deletion knows only the names of stored series, and those that its selectors spell out.

**Why it is open.** No fix was tried yet.

**Test.** `e2e.TestKnownADeletionThatFindsNoSeriesTakesTheirMetadata`.
