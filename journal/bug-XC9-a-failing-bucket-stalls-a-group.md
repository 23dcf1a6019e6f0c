# XC9: A failing bucket delays a group's other alerts

- **Found by** a model that tested the bucket.
- **Showed.** In a group of 2 s, one rule read cold days. While the bucket failed, the group's other alerts came a minute late.
- **Cause.** A bucket's error is a 503 like a lost shard's, so the rule was tried for 4 s at every evaluation. A bucket that hung cost the whole timeout each time.
- **Fix.** A rule that times out, or stays out of reach while another of its group is answered, is set aside. It fails at once, and its query is tried apart from the group.
  A kind of error for buckets was not chosen: it would change the wire format, and not help with a hang.
- **Costs.** The group still waits for the first failure: about 16 s, or one timeout if the bucket hangs. The rule may miss one more evaluation after the bucket is back.
- **Test.** `TestARuleWhoseDataIsOutOfReachHoldsUpNoOther`.
