# WH5: a prolonged turn dropped more first samples of the heir's own series

- **Found by** a model that tested HA pairs.
- **Showed.** Both senders were cut off in a handback. A series that only the preferred one had, and that began meanwhile, lacked its first 3 to 6 samples. It lacked 2 before the fix of [HW5](bug-HW5-an-outage-in-a-handback-leaves-ended-series.md).
- **Cause.** `prolong` in `ha/appeal.go` moves a turn's `Through` over the stored scrapes that gave way, and leaves its `Last`. `runsOn` went by `Last`, so it took those scrapes for the takeover's gap.
- **Fix.** It goes by the last scrape that is stored. `Last` itself stays, since it times the giving way.
- **Numbers.** Of 600 random such outages, 78 lost samples among which a scrape of the twin is stored. Now 30 do. Each of those loses two, since it has under three samples by the handover, as in [HY6](bug-HY6-first-samples-at-a-takeover.md).
- **Test.** `TestAnHeirsSeriesThatBeginsInAProlongedTurnIsStoredWhole` in `internal/ingest`.
- **Cost.** It changes how an entry of cluster version 3 is applied.
