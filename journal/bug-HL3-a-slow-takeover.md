# HL3: A takeover in a slow pair mixes senders, or leaves a longer gap (open)

**Found by:** an earlier round's model.

**How it showed:** At scrapes of a minute or more, a target may read from both senders just after a takeover. At over 2 minutes, the gap can be a scrape longer than promised.

**Cause:** A slow sender's death is found up to 615 s after its last pulse, and a sample may change answers for only 180 s before it.

**Fix:** None, and none was built. A longer hindsight would do, but `Fanout-Sealed-Through` is promised to be 3 minutes earlier with HA senders. It would have to be over 12, for every pair, and each write would expire that much more of the cache. A hindsight for each group would have to be known before the group has turned slow.

**Cost:** None.

**Test:** `TestKnownATakeoverInASlowPairMixesNoSenders` and `TestKnownATakeoverAtAnIntervalOfMinutesLeavesNoLongerGap` in `internal/storage/pairs/pairstest`, which are expected to fail.
