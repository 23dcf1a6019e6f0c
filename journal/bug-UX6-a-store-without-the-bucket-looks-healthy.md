# UX6: a store without the bucket looks healthy

**Found by** a model that moved a company in.

**How it showed.** Stores that were added by the runbook had no `--objstore.config-file`. `fanout status` succeeded, while cold reads got 503.

**Cause.** Only a change of `--local-retention` looked for the bucket.

**Fix.** A replica on a store without a bucket has a problem if the cluster has a local retention, or its shard has cold days. So the store is not ready, and `fanout status` names it and fails. The runbook names the flag.

**Cost.** None.

**Test.** `TestAStoreWithoutTheClustersBucketIsNotReady`.
