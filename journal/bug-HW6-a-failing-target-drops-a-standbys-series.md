# HW6: a standby's own series is dropped if its target then fails

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** A series of 4 scrapes was lost when its target failed for 10 s. 0.2.0 loses it too.
- **Cause.** `lasts` in `ha/appeal.go` went only by the holder's present run of good scrapes, which a failure begins anew before the samples are due.
- **Fix.** That of [RG3](bug-RG3-a-twins-gap-drops-a-senders-series.md).
- **The same mistake elsewhere.** A failed scrape's stale markers end a stint. So a lasting series that came back for one or two scrapes after a failure passed for a new and brief one. `survives` now joins the two.
- **Left.** A series that was never found lasting is still judged piece by piece. If failures cut it into pieces of under three scrapes, those are dropped, as in [IX4](bug-IX4-what-only-the-standby-saw.md). `TestKnownASeriesThatFailedScrapesCutIntoBriefPartsIsStored` shows that.
- **Test.** `TestOneSendersLastingSeriesIsStoredWhateverFollows` in `internal/ingest`.
