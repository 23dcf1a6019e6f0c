# K63: A restart could lose rules, and a failed notification was not tried again

Listed by a model that read the project's own documents, on 0.2.0.

- **How it showed:** A node that started beside a bad file, or without a quorum of the first shard, lacked those rules, so their alerts expired. One failed request made a page a minute late.
- **Cause:** The last good rules were only in memory, and the queue relied on repeats.
- **Fix:** The node keeps the last good text in its folder `last-rules`, and reads it only if the present one is bad or out of reach. Failed alerts go to the back of the queue, unless later news of them is there.
- **Cost:** One small file for each rule file. Each edit by the API has every query node write all such groups, in the background.
- **What is left:** A node with a new data folder has nothing to go on with.
- **Test:** `e2e.TestAlertsOutlastARestartWithoutTheirRules`, `TestAFailedAlertIsTriedAgainWhileItStands`.
