# PW2: like stages each show the sum of them all (open)

**Found by** a model that tried the web page in Chromium.

**How it shows.** A query has `sum(rate(m[7m]))` twice. The API gives each stage 13,680 series and 1,009 steps, and the page 27,360 and 2,018. With the cache on, it also claims steps that were computed for another request, though it joined only itself.

**Cause.** query/plan.js matches runs to stages by their text.

**Proposed fix, not tried for lack of time.** Number the stages in the plan and in the stats, and match by that.

**Test, expected to fail.** `e2e.TestKnownLikeStagesShowTheirOwnCosts`.
