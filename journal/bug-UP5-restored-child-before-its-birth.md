# UP5: A restore began a child that its parent had yet to bear

**Found by:** a model that tested upgrades and restores.

**How it showed:** A planned split waited for a store that was down, and the child's future stores were restored. The real child then met the restored one. In 2 runs of 22 it was set aside, with 151 of 300 acknowledged series, and in 16 queries got 503.

**Cause:** Since [OP8](bug-OP8-restore-across-a-split.md), `restore` makes every split that the topology plans. The child's witnesses were asked only about the child, so a parent that still had its hashes did not stop it.

**Fix:** Such a child begins only after a running replica of the parent has reported the split as applied, be it a real or a restored one. Only then are the witnesses asked again, so they tell of a real child, and the restored stores are filled from that.

**What failed, or was rejected:** Waiting only while some parent is heard to lack the split was rejected: silence would then count as proof.

**Cost:** A child that is restored from before its split waits while its parent is down.

**Test:** `TestARestoreBeginsNoChildWhoseParentHasYetToSplit` in `internal/store`.
