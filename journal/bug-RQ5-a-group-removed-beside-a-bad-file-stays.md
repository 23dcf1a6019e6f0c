# RQ5: A group that was removed beside a bad file, or with `--rule-files`, was never retired

Found by a model that tested the fixes of rules, on `bf167d7f`.

- **How it showed:** Its series did not end, and on its return it paged for times at which it had not existed.
- **Cause:** Any refused file might have had the group. A node without the flag never searched, since other nodes' groups are not its business.
- **Fix:** Each evaluation stores hashes of the group's file and node. A refused file spares only its own groups. A node that has lost the flag ends those that it ran last.
- **Cost:** One series for each group, one sample for each evaluation, and one more read for each tenant in a search.
- **What is left:** A node that loses both the flag and its folder does not search, so that clusters without rules make no such reads. And while a group's last node is down, a return before the retirement still looks like the end of an outage; see [480](480-store-that-a-rule-has-left.md). Before cluster version 3 no origin is stored.
- **What failed:** A farewell also while the last node is down. That ended the false page, but a live alert then did not fire on time after a plain restart of its only node (`TestAGroupWhoseOnlyNodeIsDownHasNotLeft`). The running node sees the same in both cases.
- **Tried, and not kept:** A search on every node mends the loss of flag and folder in the simulation. It adds strong reads to each cluster that has no rules, and has not been run on real ones.
- **Test:** `TestAGroupThatNoNodeHasIsRetiredOnlyIfItWasRemoved`. `TestKnownAGroupThatGoesWithItsNodeDoesNotPageOnItsReturn` shows what is left.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
