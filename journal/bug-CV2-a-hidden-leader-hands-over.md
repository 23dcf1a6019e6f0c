# CV2: the seal stood still under a hidden leader

**Showed.** In a mix of faults the seal did not move for 10 s, while every shard took writes (P20). A leader had lost both query nodes and one follower. The other follower was well, but its syncs had been slow 10 s before.

**Cause.** A leader moves the seal only on a query node's word that all shards take writes, so one that is hidden from them hands over. But it waited for a peer that was fit to lead, and a store avoids the lead for 20 s after any trouble.

**Fix.** A hidden leader also hands over to a peer that has been well for 5 s, as one that crawls does.

**Test.** `replica.TestAHiddenLeaderHandsOverToAStoreThatHasRecovered`.

**Cost.** That peer may pass the lead on, so there can be a handover or two more. If the leader is hidden again and again while both peers' disks stall every 10 s, the lead changes about every 7 s, and a simulated shard takes 15% fewer writes.
