# RE1: A stall of the preferred HA sender cut a hole in its own series

- **Found by** a model that checked a record of requests.
- **Showed.** Stalls of 20 to 30 s lost 6 to 8 samples from the middle of a series that the standby lacked.
- **Cause.** The stint had only the samples of the standby's short turn, and passed for brief.
- **Fix.** A stint is stored if its sender's own sample is stored just before it, and the series runs on in that sender's next turn.
- **Failed attempt.** Giving such a series lasting turns delayed its handback, and a target mixed senders. It now gets a turn for each sample only.
- **Left,** by reading. A series that ends within the standby's short turn still loses those samples, as a brief one does.
- **Test.** `TestAStallCutsNoHoleInASeriesThatOnlyThePreferredSenderHas` in `internal/ingest`.

**What is left.** After the fix, the tester's recorded run under faults still lacked 5 such samples, in 26 handovers. They were not traced, and may have the cause of [NF6](bug-NF6-last-samples-after-a-handover.md).
