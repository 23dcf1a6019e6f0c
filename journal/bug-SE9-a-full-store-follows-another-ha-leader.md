# SE9: a full store follows another HA leader (open)

**Found by** a model that read the seams between mechanisms, and shown on real processes by another.

**How it shows.** A week of 100 pairs with scrapes of 10 minutes filled the room for HA on stores of 128 MiB. Another tenant's new sender got 400, and its new pair read as the standby in 80 of 100 series.
Since senders' paces are known at intervals of up to an hour, those pairs no longer fill the room (one run). Many groups still do.

**Cause.** All tenants' turns share one room, and last for the longest retention. Out of room, `admitSender` keeps no turns for a new group but stores its samples, so only the fuller stores' shards rank its senders by name.

**Proposed fix, not tried for lack of time.** Bound the turns by tenant, and refuse a group whose turns cannot be kept.

**Test, expected to fail.** `shard.TestKnownShardsFollowOneLeaderThoughOneLacksRoom`, which fills the room with many groups.
