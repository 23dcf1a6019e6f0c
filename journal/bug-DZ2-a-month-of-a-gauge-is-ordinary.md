# DZ2: a month of a gauge is ordinary again

**Showed.** In a test: `avg_over_time` of one gauge over 30 days reserved 12.3 MiB for each selector and worker, and held 0.5. At `6a3ff02` it reserved 0.1. A small store would refuse a dashboard of such panels.

**Cause.** [DX3](bug-DX3-two-changes-within-one-read.md) added a series' copies to the size that decides whether its decoding is reserved, and so took a month over that bound. The copies were also reserved up to three times.

**Fix.** Copies are reserved once, and apart from decoding. That query reserves 0.5 MiB. A month of two histograms of 100 busy buckets reserves 21 MiB, and not 35.

**Test.** `TestAScanReservesItsCopiesOnce`.
