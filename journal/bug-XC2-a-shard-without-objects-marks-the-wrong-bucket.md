# XC2: a shard without objects marks the wrong bucket

**Found by** a model that tested cold days.

**How it showed.** With the bucket's volume unmounted, a shard that had no object wrote `fanout-history` into the empty folder. All shards then uploaded there and dropped their copies.

**Cause.** Each leader decided from its own shard whether the bucket was new. The marker was also looked for only before a turn of uploads.

**Fix.** A bucket is marked only if all shards say that they need no object, and none of their stores has seen the marker there before. Each store notes that in a file, and the survey carries it. The replica that checks an upload looks for the marker too. See [1210](1210-prove-whose-the-bucket-and-its-objects-are.md).

**Cost.** The first marking waits for every shard. Each check makes one more request.

**Test.** `TestNothingGoesIntoTheFolderBeneathAMountThatHasGone` and `TestAnUploadDoesNotCountIfTheMountWentDuringIt`.
