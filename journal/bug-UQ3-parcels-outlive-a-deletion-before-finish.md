# UQ3: Before `upgrade --finish`, samples that were set aside bring a deleted series back (open)

- **Found by** a model that tested upgrades.
- **Showed.** At cluster version 2, a deleted series showed again about 20 s after the purge, as it does on 0.2.0.
- **Cause.** Replicas of 0.2.0 cannot erase from a parcel, so a deletion lists none at that version.
- **Fix.** None was tried. Listing needs no log entry, so the deletion could get 503 while a parcel has one of its series.
- **Test.** `TestKnownADeletionFindsParcelsBeforeTheUpgradeIsFinished` in `internal/ingest`.
