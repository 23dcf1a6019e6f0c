# K11: a store that had missed a split counted as a lost disk of the child

**Found** by the simulation, in [381](381-leave-a-missed-birth-to-the-operator.md).

**Showed.** c misses a split, and the parent then leaves it. a comes back with a bad disk. The child says that two disks are gone, though b has every write.

**Cause.** Only c's replica of the parent showed that it had never had the child.

**Fix.** A parent that is deleted leaves an empty log for each such child, which does not count as lost. That log is saved, and a start keeps it so. On an old copy of the disk it may be wrong, but so may any log there, and the poll allows for that.

**What failed.** The first fix kept that log only in memory, so the child still waited if c restarted. A first test gave a an old disk, and passed with no fix at all. It takes an empty one.

**Cost.** One record in the log.

**Test.** `replica.TestAStoreThatMissedASplitAndLeftTheParentIsNoLostDisk`.
