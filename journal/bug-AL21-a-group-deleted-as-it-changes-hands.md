# AL21: The series of a group that was deleted as it changed hands did not end

Found by a model that ran the tests of purges on busy cores.

- **How it showed:** A group was deleted 2 s after it was posted, and its series were not stale 2 minutes later. A simulation showed that in 3 of 800 stories.
- **Cause:** The node that retired it had read its state before the other node's last evaluation, and took those samples for a successor's.
- **Fix:** It first reads what other nodes have written for the group since. The search for leftovers also notices a group that has come and gone between two looks; that was found by reading, and has no test of its own.
- **Cost:** One more read for each removed group, and one for each rule that another node evaluated last.
- **Test:** `TestTheSeriesOfAGroupEndHoweverSoonItIsDeleted`.
