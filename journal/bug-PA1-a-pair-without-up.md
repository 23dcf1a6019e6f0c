# PA1: A series that lives only within a takeover is never stored (open)

- **Found by** the judge of worlds.
- **Cause.** Its whole life lies in the gap between two turns, where the old holder's last version still shows.
- **Failed attempt.** Storing each sample with a stale marker a millisecond later passed the judge, but counts twice at those very times. See [401](401-proof-from-the-series-own-shard.md) and [451](451-what-no-design-of-ha-pairs-avoids.md).
- **Another failed attempt.** At intervals up to 5 s, a turn ended just before its sender's next scrape, which shortens the gap by 5 s. Of 60 worlds, 2 had flaws in place of 3, and a steady pair waited for log entries.
- **Why the judges cannot both pass.** Two senders' samples of a series must be 10 s apart, and at 2 s a state lives for three scrapes within that time. The judge of worlds demands one of its samples, and no marker in the steady series.
  At that sample's time those then show the old holder's values beside it, which the judge of stories refuses as a mix of senders. At 5 s, a gap of just 10 s would do; see 451.
- **Since the fixes of RG3 and VR1.** They change nothing here. Of 1,500 fresh worlds (`-ha.worlds=100 -ha.first-world=920000`), the same 22 had flaws before and after.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a pair without up".

**Since [700](700-the-rule-for-ha-groups.md).** Such a series is stored, but shows only to a selector that names its sender. No world of a pair without `up` has a flaw. See `TestKnownASeriesThatLivesOnlyWithinATakeoverShows` in `internal/storage/pairs/pairstest`.

## The samples of a series that begins in a takeover's gap are hidden (open)

**Found by:** an earlier round's model.

**How it showed:** A series that the standby first has within 10 s after the leader's last sample shows only from its next scrape, or never if it has ended by then.

**Cause:** A turn begins 11 s after the old leader's last pulse, for all series at once, so that each target shows one sender's whole scrape.

**Fix:** None. Three forms of an earlier date were built, at read time, and each made a wrong answer of a hidden sample: see journal 1250.

**Cost:** None.

**Test:** `TestKnownASeriesThatLivesOnlyWithinATakeoverShows` and `TestKnownALastingSeriesThatBeginsInATakeoverShowsWhole` in `internal/storage/pairs/pairstest`, which are expected to fail.
