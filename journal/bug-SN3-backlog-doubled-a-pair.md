# SN3: After a backlog, two senders were stored in one series

- **Found by** a model that tested senders.
- **How it showed.** A sum over time was doubled for good after a cut of 40 s.
- **Cause.** A backlog renewed one target's listing after a rival had taken the series over.
- **Fix.** If both store it, the last to have taken it over keeps it, or else the older target.
- **Cost.** It needs cluster version 3, and 80 bytes for each series that was taken over.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a small pair with a backlog".
