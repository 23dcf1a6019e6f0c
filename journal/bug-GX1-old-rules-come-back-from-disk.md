# GX1: A returning node ran rules that had been replaced, or deleted (GX2)

Found by a model that tested the fixes, on `95bf64fd`. No release has it.

- **How it showed:** Beside a bad file it took groups over with the text before the last good one. Without a quorum it fired alerts of deleted groups, and later recorded for them.
- **Cause:** A fix of K63 read the node's last good rules from disk, and took them for the present ones.
- **Fix:** That fix was taken out. Another try must yield such groups to any peer, and evaluate none until they are confirmed.
- **Cost:** K63 is open again.
- **Test:** None, since the code is gone.
