# FA1: a namesake silences the alert of a group that cannot load (open)

**Found by** a model that tested the fix of K63.

**How it showed.** All query nodes restarted beside a bad rule file. Its firing alert was not sent in the next 40 s if a good file had an alert with the same name and fixed labels, or if the bad file was also renamed.

**Cause.** By reading, `cannotLoad` takes any namesake for the moved rule, and knows bad files only by their paths.

**Why it is open.** No fix was tried yet.

**Test.** `rules.TestKnownAlertsOutlastARestartBesideARenamedBadFile`.
