# XC8: Expired series keep their exemplars

**Found by:** models that tested retention and that reviewed the code (SE7), on 8d057ec8.

**How it showed:** `query_exemplars` gave the labels, value and trace of a series that every other look-up hid.

**Cause:** `handleExemplars` dropped the floors that `vouch` returns, and the read's own bound.

**Fix:** An exemplar shows only from the time from which its series' samples do. It is hidden and not dropped, so a raise within the day of grace brings it back with them. The exemplars that query nodes hold under cluster version 3 go by the read's bound too.

**Cost:** With filters or tenants' retentions, each exemplar that a query matches is tested against them.

**Test:** `TestExemplarsExpireAndComeBackWithTheirSeries` in `test/e2e`.
