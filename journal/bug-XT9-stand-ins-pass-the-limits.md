# XT9: Stand-ins pass the limits on series

**Found by:** a model that tested HA pairs, on 8d057ec8.

**How it showed:** A pair's runaway summary with the quantiles 0 and 1 got 400, and still stored 282,000 series against 3,000. A new pod then got 400 from the limit on stored series.

**Cause:** A stand-in counted for nothing, and its shard does not know that another has refused the series that it stands for.

**Fix:** From cluster version 5, stand-ins have a tally of their own, under the same limits. To count them as series would refuse pairs that fit today.

**Cost:** A runaway can store twice what its limit says. At the limit, an admitted series may lack its stand-in, and then shows in both spellings if the senders differ.

**Test:** `TestStandInsHaveTheLimitsOfSeriesAgain` in `internal/store/shard`.
