# XT11: A rolling restart counts a state twice for minutes

**Found by:** a model that tested HA pairs, on 8d057ec8.

**How it showed:** A state that changed while the standby was restarting counted twice for 280 s after the leader stopped.

**Cause:** The new leader's last sample, from before its own death, kept the old state alive for a lookback.

**Fix:** Such a sample counts for nothing, and the series ends at the scrape that the copy foretells, unless that scrape has it.

**Cost:** If that scrape comes late, a series that goes on is absent until it does.

**Test:** The scenes about a rolling restart in `TestScenes` in `internal/storage/pairs/pairstest`.
