# R2: a template's queries hold no memory afterwards

**Showed.** With 1,000 alerts that each queried 1,000 series, nothing was sent for 153 s and panels got 429.

**Cause.** Each result stayed reserved until the group's evaluation ended.

**Fix.** A result is released when its template ends. The last is kept, since alerts often ask the same.

**Test.** `rules.TestTheQueriesOfTemplatesHoldNoMemory`.
