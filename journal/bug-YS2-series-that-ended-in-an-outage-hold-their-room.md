# YS2: Series that ended in an outage hold their room (open)

This is also YC3.

**Found by** two models that tried to break the fix of XN4. `8d057ec8` loses four times as many samples here.

**How it shows.** A job always has 600 series, under a limit of 900, and all are replaced during an outage. Its backlog is stored. Half of each later scrape then gets 400, for over a period.

**Cause.** The period stands still in an outage, so the series from before it are still active when today's must become so.

**Not yet tried.** Periods could pass by the times of a backlog's samples, or a stale marker could end a series' activity. Ending the period at the outage's end would let a runaway take the room of senders that have yet to return.

**Test:** `TestKnownSeriesThatEndedInAnOutageLeaveTheirRoom`.
