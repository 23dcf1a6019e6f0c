# AL17: A node that had been cut off evaluated a deleted group

Suspected by a model that tested rules, and shown by another in a simulation.

- **How it showed:** A group was deleted by the API while its node was cut off. When the link returned, it paged for an incident that began after the deletion, in 8 of 8 stories.
- **Cause:** The group caught up before the node had asked for changes and passed them on.
- **Fix:** After a stall or a pause, such a group waits until a new answer has reached it.
- **Cost:** It goes on up to 30 s later if the node cannot ask.
- **Test:** `TestANodeThatWasCutOffDoesNotEvaluateADeletedGroup`.
