# A11: a lossy zone once held a write for 5.03 s

**Showed.** Once, in the fault `lossy-zone`. In 15 later spells the slowest write took 2.7 s.

**Cause.** That run's logs are gone, so this is the only cause that was found, and not a proof. It is not in the stores: in 150 simulated spells their writes stopped for 2.6 s at most.
But a query node that found a new leader threw the name away, and searched again. The old leader says for up to 3.6 s that it leads, and won each search in which it answered first. [A2](bug-A2-a-stuck-loop-does-not-lead.md) had mended that only for a leader whose loop hangs.

**Fix.** The next attempt goes to the leader that ended the last.

**Test.** `ingest.TestAWriteDoesNotReturnToADeposedLeader`, and `replica.TestALossyStoreHoldsNoWriteForLong` for the stores. The fault `lossy-zone` holds real processes to the 5 s.
