# TN15: a deletion dropped the exemplars of a series that it left alone

**Found** by a model that tested tenants and deletion.

**Showed.** A series began after `end`, but had one exemplar from before. It lost all of them.

**Cause.** `Table.Drop` went by the exemplars' times.

**Fix.** Each query node asks the stores which of the selected series remain, and drops the others' exemplars. If that fails it drops none, and queries hide those of deleted series.

**Cost.** One look-up for each query node that has such exemplars.

**Test.** `exemplars.TestDropKeepsTheSeriesThatAreStillStored`.
