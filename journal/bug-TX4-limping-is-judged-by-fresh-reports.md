# TX4: a leader stepped down when all disks turned slow together

**Showed.** In simulation, with syncs of 0.9 s on all three stores, the election that followed held writes for 58 s.

**Cause.** The fix of A9. The leader judged its peers by reports from before the hold-ups, since it had not read its inbox between them.

**Fix.** Only a peer that has been heard within the last 0.6 s counts as prompt.

**Test.** `replica.TestStoresWhoseDisksTurnSlowTogetherKeepTheirLeader`.
