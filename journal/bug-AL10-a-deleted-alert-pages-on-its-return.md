# AL10: A deleted alert paged when its rule came back

Found by a model that tested rules, on 0.2.0.

- **How it showed:** A deleted alert paged when its rule came back.
- **Cause:** Adopted marks were never ended, and definitions only late or never.
- **Fix:** Adopted marks end too, and definitions end at once.
- **Cost:** One more write when a group is removed.
- **Test:** `TestADeletedAlertDoesNotPageOnItsReturn`.
