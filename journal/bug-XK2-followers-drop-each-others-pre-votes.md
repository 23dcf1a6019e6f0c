# XK2: one dead leader stopped a moving shard

**Found by** a model that tested replication on real processes, at 8d057ec8. Release 0.3.0 does not have it.

**How it showed.** A shard was to move to three new stores, and its leader died while a write waited. The two followers elected nobody until it returned, in 8 of 143 plain kills.

**Cause.** Two pre-candidates with equal logs broke their tie by their places among the preferred leaders. That is -1 for both if the topology wants the shard on neither, and can differ between two topologies. Each dropped the other's pre-votes, and the doubt never ended. Such a store also did not stand when it gave up on its leader.

**Fix.** The tie goes by name. A doubt that is 1.2 s old drops nothing, which also covers a peer that still has the old rule. Any voter stands.

**Cost.** In a tie the winner may not be the preferred leader, which takes one more handover later.

**Tests.** `TestFollowersElectALeaderWhateverTheirTopologiesWant` failed in 8 of 9 cases. The search had never reached takeover.go. Its scene `takeover-amid-a-move` now refutes the old rule after 1,849 states, and test/planted keeps that.
