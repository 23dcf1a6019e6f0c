# HY6: A lasting series of the standby loses its first samples at a takeover (partly open)

- **Found by** a model that tested HA pairs.
- **Showed.** Series that only the standby had, and that began within about 15 s of the holder's kill, lacked up to six first samples.
- **Cause.** A stint grows only by pleas, and those end when the standby takes over.
- **Fix.** A stint is stored if its series runs on in its sender's next turn, and it began between the holder's first scrape and its last. The test's loss fell from 21 samples to 10.
- **Second fix.** The series no longer has to last for a whole takeover, only for over a scrape and 5 to 10 s. Of 1,200 random stories, that and [VR1](bug-VR1-a-series-that-spans-the-standbys-turn.md)'s fix mended 3. In 71 the lost samples had no stored scrape of the twin among them.
- **Open.** A series that begins within the gap is stored from the gap's end. [451](451-what-no-design-of-ha-pairs-avoids.md) has the argument and the attempt.
- **Test.** `TestALastingSeriesThatBeginsBeforeATakeoverIsStoredWhole`, `TestAShortSeriesThatRunsThroughATakeoverIsStoredWhole` and `TestKnownALastingSeriesThatBeginsAtATakeoverIsStoredWhole` in `internal/ingest`.

**Since [700](700-the-rule-for-ha-groups.md).** The first samples are stored, but show only to a selector that names their sender. See `TestKnownALastingSeriesThatBeginsInATakeoverShowsWhole` in `internal/storage/pairs/pairstest`.
