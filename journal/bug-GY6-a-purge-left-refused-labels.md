# GY6: a purge left the labels of a refused series in the logs

**Found by** a model that tested growth and deletions.

**How it showed.** A deleted series was sent again behind the seal, and got 400. After another deletion and purge, its label was in every store's log.

**Cause.** A batch is logged before it is judged, and only a deletion that matched a series cut the log.

**Fix and cost.** Those of [GY5](bug-GY5-a-purge-left-expired-labels.md).

**Test.** `e2e.TestAPurgeTakesTheLabelsOfARefusedSeries`.
