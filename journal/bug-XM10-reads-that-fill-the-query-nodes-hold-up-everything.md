# XM10: reads that fill the query nodes hold up everything (open)

**Found by** a model that tested the system at its limits.

**How it shows.** Two query nodes share a core, and quantiles over a cached subquery come at five times their capacity. The query `1` took 3.8 to 9.3 s, and writes paused for 4 to 5 s. Some 15% of refusals took over 5 s, and the slowness lasted 3 to 15 s after the load. It is near K15.

**Cause.** It is untraced. That evaluation seems to hold no place in a queue.

**Proposed fix, not tried for lack of time.** Trace it first. If the guess holds, admit a query node's own evaluation as the stores' work is.

**Test.** None yet. Without a traced cause, only timing shows it.
