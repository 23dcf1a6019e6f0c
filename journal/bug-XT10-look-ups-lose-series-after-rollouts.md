# XT10: Look-ups lack live series after two rollouts

**Found by:** a model that tested HA pairs, on 8d057ec8.

**How it showed:** After two rollouts with new pod names, `/api/v1/series` gave 1,860 of 3,000 series.

**Cause:** With over 1,024 matches, `View.Within` keeps ended copies. The first of those then stood for the series, and `hasMergedSample` rejected it by that copy's own span.

**Fix:** It goes by the spans of the whole family.

**Cost:** None measured.

**Test:** `TestLookUpsListEverySeriesAfterTwoRollouts` in `internal/store`.
