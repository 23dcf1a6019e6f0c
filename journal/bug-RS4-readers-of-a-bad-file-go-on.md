# RS4: rules that read a bad file's results go on without them (open)

**Found by** a model that tested rules.

**Showed.** After a restart beside a bad file of recording rules, an alert on their series was resolved after 301 s, and a reader recorded 5 false zeros. 0.2.0 has it too.

**Cause.** By reading, a group waits only for sources that are loaded.

**Why it is open.** It was found too late, and no fix was tried.

**Test.** `rules.TestKnownAnAlertOutlastsARestartBesideItsSourcesBadFile`.
