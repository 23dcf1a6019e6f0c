# YC1: A gauge that falls at a takeover keeps its old value (open in part)

**Found by** a model that tried to break the fix of [XT4](bug-XT4-a-takeover-fakes-a-reset.md), which had brought it.

**How it showed.** A rising gauge dropped to 0 just after the leader's last scrape, and read 1,600 for 132 s more.

**Cause.** Any series that had only risen was taken for a counter that lags. At short intervals the standby's own fall was before the two samples that the rule may look back on.

**Fix.** A counter that lags by up to 130 s is no lower than the leader's copy was that much earlier. A sample below that now shows at once. So does a true reset.

**What is left.** A gauge that is flat, rises in the leader's last scrapes and falls back has the very samples of a rare counter that the standby has yet to see rise. Only its type could tell, and the stores do not know that. A frozen value for 130 s is the lesser harm beside a false reset, so XT4's fix stays.

**Tests:** `TestARisingGaugeThatDropsAtATakeoverShowsAtOnce`, and `TestKnownASpikeInTheLeadersLastScrapeEndsAtTheTakeover`.
