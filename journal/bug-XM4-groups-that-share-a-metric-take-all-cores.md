# XM4: groups that share a metric take all cores (open)

**Found by** a model that tested the system at its limits.

**How it shows.** A template makes 3,000 groups that record and read one metric, without `labels`. With no samples, the query nodes took about 1.7 cores, against 0.09. After two minutes rules were 82 and 120 s behind, and no evaluation counted as missed.

**Cause.** Each waiting group's `horizon` walks all its sources every 250 ms, and locks `Ruler.mu` for each. That was 94% of a profile.

**Proposed fix, not tried for lack of time.** Keep one standing for each selector.

**Test, expected to fail.** `rules.TestKnownAGroupCostsNoMoreBesideManyThatShareItsMetric` counts looks at the settings, of which each source takes one.
