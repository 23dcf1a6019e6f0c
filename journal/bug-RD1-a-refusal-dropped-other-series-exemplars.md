# RD1: one refused sample dropped the exemplars of other series

**Found by** a model that checked a record of requests.

**How it showed.** A request had a conflict in a gauge, and three buckets with exemplars and the gauge's other labels. The buckets were stored without their exemplars.

**Cause.** The refused series were noted by the hash that places them, which leaves out the name and `le`.

**Fix.** They go by a hash of all labels.

**Cost.** One more hash for each exemplar.

**Test.** `e2e.TestExemplarsShareTheFateOfTheirOwnSeries`.
