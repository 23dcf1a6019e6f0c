# A11: a lossy zone once held a write for 5.03 s (not seen again)

**Showed.** Once, in the fault `lossy-zone`. In 15 later spells the slowest write took 2.7 s.

**Cause.** Not known. It may have been A2's, which is mended: a deposed leader could win the search for the leader.

**Test.** `replica.TestKnownALossyStoreHoldsNoWriteForLong` looks for it on the stores' side, and does not find it: writes stop for under 2 s. The fault `lossy-zone` holds real processes to the 5 s.
