# RD2: an exemplar from before a deletion's `start` came back

**Found by** a model that checked a record of requests.

**How it showed.** One new sample of the deleted series brought its old exemplar back.

**Cause and fix.** Those of [TN15](bug-TN15-exemplars-of-a-kept-series.md): exemplars were dropped by their own times, and series by their samples'.

**Test.** `e2e.TestExemplarsShareTheFateOfTheirOwnSeries`.
