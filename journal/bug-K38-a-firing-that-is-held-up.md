# K38: A firing that is held up on its way can undo an end

Listed by a model that read the project's own documents, on 0.2.0. It is open.

- **How it showed:** An alert that had ended fired again, until its end was repeated.
- **Cause:** A node may stand still after its last check. Alertmanager's API has no way to refuse an outdated sender.
- **Fix:** In part: the check now comes as a request leaves the queue, and not only as an alert enters it ([RU10](bug-RU10-an-old-queue-overtakes.md)).
- **Why it stays:** A pause can follow any check, so only Alertmanager could refuse the request. We gave version 0.25 a firing, its end, and the same firing again, and it paged twice. A next owner that waited until the firing had expired would send every end after a takeover 4 minutes late.
- **The other case:** The replicas and query nodes that knew of the end are all out of reach. What is left is then just as if the alert had not ended, and in that case it must go on firing.
- **Test:** `TestKnownAFiringThatIsHeldUpUndoesNoEnd` is expected to fail.
