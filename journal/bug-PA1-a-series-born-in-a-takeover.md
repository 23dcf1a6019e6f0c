# PA1, HY6: The samples of a series that begins in a takeover's gap are hidden (open)

**Found by:** an earlier round's model.

**How it showed:** A series that the standby first has within 10 s after the leader's last sample shows only from its next scrape, or never if it has ended by then.

**Cause:** A turn begins 11 s after the old leader's last pulse, for all series at once, so that each target shows one sender's whole scrape.

**Fix:** None. Three forms of an earlier date were built, at read time, and each made a wrong answer of a hidden sample: see journal 1250.

**Cost:** None.

**Test:** `TestKnownASeriesThatLivesOnlyWithinATakeoverShows` and `TestKnownALastingSeriesThatBeginsInATakeoverShowsWhole` in `internal/storage/pairs/pairstest`, which are expected to fail.
