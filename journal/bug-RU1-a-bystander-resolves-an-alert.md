# RU1: A cut-off node that had not owned a group resolved its firing alert

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** An end came 5 s after the firing, though the target stayed down.
- **Cause:** The node read an old end from its own replica, and took it for news since it had never sent it.
- **Fix:** A node that cannot evaluate sends the end only of an alert that it has known as firing.
- **Cost:** An end that the last owner never sent waits for a quorum, or for Alertmanager to expire the alert.
- **Test:** `TestANodeSendsNoEndThatItKnowsOnlyFromOneReplica`.
