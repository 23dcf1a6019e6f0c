# AL12: Rule groups got 202 and never ran

Found by a model that tested rules, on 0.2.0.

- **How it showed:** Rule groups got 202 and never ran.
- **Cause:** Room was checked against the groups that had been loaded, which lag.
- **Fix:** It is checked against all stored groups. The edit allows for no more text than was checked, so it is checked again if another node has added some. That missed a concurrent edit which takes more room with no more text, so from cluster version 3 an edit counts only in the very state that it was checked in.
- **Cost:** Each edit first reads the stored groups.
- **Test:** `TestEveryAcceptedGroupRunsAndLeavesOtherTenantsRoom`, `TestAnEditCountsOnlyBesideTheGroupsThatItWasCheckedWith`.
