# AL15: A removed rule's series did not end if some rule was failing

Found by the seeded comparison with Prometheus's rule manager.

- **How it showed:** In 6 of 60 stories a stale marker was late, missing or at another time. Each that we read had a rule over its group's `limit`.
- **Cause:** A series was left to any rule that had once written it, though that one was failing. And a takeover saw only those removed rules whose mark was as late as the group's.
- **Fix:** Only a rule that has just written the series keeps it, and a takeover reads the older marks too.
- **Not chosen:** Some of the six were a quirk of Prometheus, which ends the series of a failing rule that stays if a namesake is removed. Fanout does not, and the stories now avoid that.
- **Cost:** One read in each takeover.
- **Test:** `TestARemovedRulesSeriesEndBesideARuleThatFails`, `TestEditedRulesAreThoseOfPrometheussManager`.
