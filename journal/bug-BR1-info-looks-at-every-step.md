# BR1: the look-up of `info` over a range was priced as if only lifetimes counted

**Showed.** For `count(info(m))` at 10,001 steps, the look-up of 2,000 short-lived `target_info` series was priced at 1.2 ms, and took 200 ms. So it ran as a light read.

**Cause.** [BQ1](bug-BQ1-raw-samples-priced-for-the-whole-window.md) charges raw samples by a series' lifetime. But a look-up with a grid finds what each step sees of each series.

**Fix.** A look-up of several steps is priced for its whole window, as before BQ1.

**Test.** `scan.TestASeriesIsPricedForTheTimeThatItIsSeen`.
