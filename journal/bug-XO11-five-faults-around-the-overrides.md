# XO11: Five faults around the overrides and the API for cardinality

This is also XO12, XO13, XO14 and XG12.

**Found by** a model that tried other programs' files, and one that tested the guards.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| XO11 | `user_limits` panicked on a blocked query that began with an empty line | The YAML library cannot read back such a block | The values go through its flow style, which quotes them | `TestATextThatBeginsWithAnEmptyLineIsShownAsItIs` |
| XO12 | `label_values` got 422 just when a tenant's series had exploded | It runs a query, under the tenant's budget of series | Only the node's own budget holds for it. It is no longer cached | The e2e test of a changed file of overrides |
| XO13 | `series_count_total` followed the selector | It was taken from the same counts | One more count, without the selector | `TestMimirsCardinalityAPI`, which had expected the wrong total |
| XO14 | Several unknown keys gave one garbled message | A greedy expression | It stops at the first key | `TestEachUnknownKeyIsNamedByItself` |
| XG12 | A new block spared running reads of several tenants | Each tenant's own reads were listed | Each read is judged by all its tenants | `TestABlockCancelsEveryRunningReadOfItsTenant` |
