# BM2: a short-lived histogram was priced as if every step saw it

**Showed.** `series-burst` under the race detector, at `58980ec`: `avg by (digit) (increase(probe{kind="native",group="0"}[5s]))` over three days got 429 from the *heavier* queue, behind the flood.

**Cause.** Each series of histograms cost 0.5 ms for the 432 steps, though most had lived for 8 s. So the price rose as they churned, from 48 to between 90 and 120 ms on two stores by the end of the flood.
Where their hashes put over 60 ms on one store, the query was heavier. The same price counts against `--max-query-cpu`.

**Fix.** A series is charged for histograms only from its first sample until a window after its last. That query now stays under 50 ms on both stores together.

**Test.** `scan.TestASeriesIsPricedForTheTimeThatItIsSeen`.
