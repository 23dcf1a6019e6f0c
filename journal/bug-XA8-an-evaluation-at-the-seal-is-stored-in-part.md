# XA8: An evaluation at the edge of the seal is stored in part

- **Found by** a model that checked a record of requests under faults. It saw this once, with a late window of 100 s and chained outages, and left no script.
- **Showed.** One evaluation was stored for 3 of its 10 series, and two more were missing.
- **Cause,** as shown on the fake clock. A late group began any evaluation that the least seal of all shards had not passed. Some shards' seals are a little further.
- **Fix.** It skips an evaluation within 5 s of that seal, and logs and counts that like any skip.
- **What remains.** A write to several shards is not atomic, so an evaluation that takes seconds can still be overtaken as it runs. And a group that is slower than the seal still leaves a hole, as the manual says.
- **Test.** `TestAnEvaluationThatTheSealOvertakesIsLeftOutWhole`.
