# GY5: a purge left the labels of an expired series

**Found by** a model that tested growth and deletions.

**How it showed.** The series was past retention and its day of grace. Both calls gave 204, and its label stayed in every store's index.

**Cause.** Only a deletion that matched a series began a purge. Expiry rewrites a segment only once much of it is forgotten.

**Fix.** From cluster version 3, `clean_tombstones` commits a deletion without ids on every shard, which begins a purge there.

**Rejected.** Doing so for each deletion, which would cost all shards a checkpoint for one series.

**Cost.** Each `clean_tombstones` takes a checkpoint of every shard, and empties the stores' caches of selections. Whether a query node's cache can keep such a label was not examined.

**Test.** `shard.TestAPurgeTakesTheLabelsOfAnExpiredSeries`.
