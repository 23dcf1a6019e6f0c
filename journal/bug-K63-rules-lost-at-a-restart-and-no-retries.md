# K63: A restart can lose rules, and a failed notification was not tried again

Listed by a model that read the project's own documents, on 0.2.0. The first part is open.

- **How it showed:** A node that starts beside a bad file, or without a quorum of the first shard, lacks those rules. Unless another has them, their alerts expire. One failed request made a page a minute late.
- **Cause:** The last good rules are only in memory, and the queue relied on repeats.
- **Fix:** Failed alerts go to the back of the queue, unless later news of them is there.
- **What failed:** Each node kept the last good text on disk. That brought replaced and deleted rules back ([GX1 and GX2](bug-GX1-old-rules-come-back-from-disk.md)), so it was taken out.
- **Test:** `TestAFailedAlertIsTriedAgainWhileItStands`. `TestKnownAlertsOutlastARestartBesideABadFile` is expected to fail.
