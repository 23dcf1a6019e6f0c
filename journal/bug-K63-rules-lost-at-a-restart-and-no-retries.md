# K63: A restart could end live alerts, and a failed notification was not tried again

Listed by a model that read the project's own documents, on 0.2.0.

- **How it showed:** A node that started beside a bad file, or without a quorum of the first shard, lacked those rules. Unless another had them, their alerts expired. One failed request made a page a minute late.
- **Cause:** The last good rules are only in memory, and the queue relied on repeats.
- **Fix:** Such a node repeats the copies of firing alerts that it has on disk, as for a rule that fails. It takes the latest that any node has, and leaves out rules that were seen to go, or that a good file has. `clean_tombstones` spares these copies. Failed alerts go to the back of the queue, unless later news of them is there.
- **What failed:** Each node kept the last good text on disk. That brought replaced and deleted rules back ([GX1 and GX2](bug-GX1-old-rules-come-back-from-disk.md)), so it was taken out.
- **Cost:** Those rules are not evaluated until they load, and then make up for the time. Their alerts cannot end meanwhile. Prometheus does not start beside a bad file at all.
- **Test:** `TestAlertsOutlastARestartBesideABadFile`, `TestAlertsOfLoadedGroupsOutlastARestartWithoutAQuorum`, `TestARestartBesideABadFileRepeatsNoAlertThatIsOver`, `TestAFailedAlertIsTriedAgainWhileItStands`. `TestKnownAnAlertEndsAfterARestartBesideItsBadFile` shows the cost, and is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
