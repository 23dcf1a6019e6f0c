# RU10: An old owner's queue undid the new owner's news

Found by a model that tested the fixes of rules, on `0eb8c8c2`. An earlier tester had seen it once.

- **How it showed:** With a slow Alertmanager, over 900 of 3,000 alerts got an old end after their new firing.
- **Cause:** A node kept sending its queue for four minutes after the group had moved.
- **Fix:** News that has waited over 2.5 s is withdrawn once the next owner's evaluation is due, or the node has stood still. An end is also withdrawn while the node may be cut off.
- **Cost:** A withdrawn firing waits for its next repeat, within a minute or an interval.
- **What is left:** A request that is under way ([K38](bug-K38-a-firing-that-is-held-up.md)).
- **Test:** `TestQueuedNewsIsWithdrawnOnceAnotherNodeMayKnowBetter`, `TestAFailedAlertIsTriedAgainWhileItStands`.
