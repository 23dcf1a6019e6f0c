# UW5: a purge leaves a label of an HA target that began under 0.2.0 (partly open)

- **Found by** a model that tested the upgrade.
- **Showed.** The deletion and the purge got 204, and the label was still in the stores' manifests.
- **Cause.** A deletion forgets a target only by labels that all its series have had ([K52](bug-K52-what-a-running-node-kept-of-a-deleted-series.md)). Version 2 did not record those, and an older target never got them, for as long as it lived.
- **Fix.** At the finish of the upgrade, each target takes its own labels for the common ones, and later claims narrow them as usual. They count once the seal has passed all that version 2 can have taken, which is the finish and 10 minutes.
  A series that lacked the label before then needs no turns any more.
- **Still open.** A deletion before that time leaves the label, as in the finder's script, which deletes 20 s after the finish. Sending it again later takes the label.
- **Failed attempt.** Letting the labels count at once passed the known test. But a series that lacked the label, and had ended before the upgrade, then got a late standby's samples too: 20 in place of 10 (`TestDeletingAnOlderTargetDoublesNoSeriesThatHasEnded`).
- **Cost.** An older target takes as much memory as a new one: 128 bytes more, and 24 for each label.
- **Test.** `TestADeletionForgetsAnOlderTargetOnceTheUpgradeIsSealed`, and for the rest `TestKnownADeletionForgetsAnOlderTargetJustAfterTheUpgrade`, in `internal/ingest`.

Cluster version 4 drops that state 10 minutes after the upgrade: see [712](712-freeze-the-rulings-for-one-upgrade.md).
