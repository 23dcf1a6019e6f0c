# K38: A firing that is held up on its way can undo an end

Listed by a model that read the project's own documents, on 0.2.0. It is open.

- **How it showed:** An alert that had ended fired again, until its end was repeated.
- **Cause:** A node may stand still after its last check. Alertmanager's API has no way to refuse an outdated sender.
- **Fix:** In part: the check now comes as a request leaves the queue, and not only as an alert enters it ([RU10](bug-RU10-an-old-queue-overtakes.md)).
- **What is left:** One request for each Alertmanager, which no check in the sender can close. The other case, in which only lost replicas knew of the end, was not tried.
- **Test:** `TestKnownAFiringThatIsHeldUpUndoesNoEnd` is expected to fail.
