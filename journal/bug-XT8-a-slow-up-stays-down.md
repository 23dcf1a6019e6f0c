# XT8: A slow `up` stays 0 beside the standby's samples

**Found by:** a model that tested HA pairs, on 8d057ec8.

**How it showed:** At 5-minute scrapes of a target that only the standby reached, its series showed, and `up` was 0.

**Cause:** `isSlow` counted the leader's zeros as samples, which the rule for quicker series does not.

**Fix:** It passes over them, also in the past. And a zero does not show while the standby's next slow success is not overdue.

**Cost:** At intervals of over 15 minutes the successes show, but the leader's zeros may show between them: the standby's last sample is then beyond what a merge reads.

**Test:** `TestASlowUpShowsTheScrapesThatSucceed` in `internal/storage/pairs/pairstest`.
