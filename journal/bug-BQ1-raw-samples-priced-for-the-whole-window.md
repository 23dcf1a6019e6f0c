# BQ1: the raw samples of a short-lived series were priced for the whole window

**Showed.** `brief[3d]` over 60 series that had each lived for 8 s was priced at 21 ms, like 60 that had lived throughout. In `series-burst`, that price for `probe{kind="churn"}` rises all through the run,
and at about 170 series on a store it is *heavier*, so it waits behind the flood and can get 429, as in [BM2](bug-BM2-brief-histograms-priced-at-every-step.md).

**Cause.** Each series that the index might match was charged a sample for every 15 s of the window.

**Fix.** If that comes to over 1 ms, for one selector and at most 10,000 series, they are selected, and each is charged only from its first sample to its last. The price never rises by this.

**Test.** `scan.TestASeriesIsPricedForTheTimeThatItIsSeen`.

**Cost.** Such a look-up selects its series twice. With more series or selectors, or for `info` over a range ([BR1](bug-BR1-info-looks-at-every-step.md)), the price is as high as before.
