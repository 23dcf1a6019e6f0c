# HL3: A takeover in a slow pair left too long a gap (mended, but for intervals of minutes)

- **Found by** fresh seeds of the stories in `internal/storage/pairs/pairstest`.
- **Showed.** A pair with one target at 60 s had a gap of 180 s, where 150 are promised.
- **Cause.** A sender with long pauses is found dead only after two of them, and a turn is dated back by at most 50 s.
- **Fix.** The new leader's last sample before its turn shows too, if the gap would otherwise be too long. The target's new series still begin a scrape later, so it mixes senders for that scrape.
- **Open.** That sample must be within 130 s of the turn, or the seal would have to trail further. At an interval of 4 minutes, 1 of 18 stories of a death or a restart had a gap of 526 s, where 510 are promised.
- **Also open.** At 60 s, seed 10302 mixes a target's senders for longer than the judge allows (`TestKnownATakeoverInASlowPairMixesNoSenders`). No fix was tried.
- **Test.** `TestATakeoverLeavesAGapOfAtMostTwoScrapesAnd30Seconds`, and for the rest `TestKnownATakeoverAtAnIntervalOfMinutesLeavesNoLongerGap`.

## A takeover in a slow pair mixes senders, or leaves a longer gap (open)

**Found by:** an earlier round's model.

**How it showed:** At scrapes of a minute or more, a target may read from both senders just after a takeover. At over 2 minutes, the gap can be a scrape longer than promised.

**Cause:** A slow sender's death is found up to 615 s after its last pulse, and a sample may change answers for only 180 s before it.

**Fix:** None, and none was built. A longer hindsight would do, but `Fanout-Sealed-Through` is promised to be 3 minutes earlier with HA senders. It would have to be over 12, for every pair, and each write would expire that much more of the cache. A hindsight for each group would have to be known before the group has turned slow.

**Cost:** None.

**Test:** `TestKnownATakeoverInASlowPairMixesNoSenders` and `TestKnownATakeoverAtAnIntervalOfMinutesLeavesNoLongerGap` in `internal/storage/pairs/pairstest`, which are expected to fail.
