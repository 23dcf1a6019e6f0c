# RE6: One flipped bit in `version.json` kept a query node down

- **Found by** a model that damaged each file of a data folder.
- **Cause.** The file had no checksum, so a 3 that became a 7 passed for a later release's.
- **Fix.** From cluster version 3 on it has one. A damaged file counts as none, and the stores tell the version.
- **Test.** `TestADamagedVersionFileIsToldFromALaterRelease` in `internal/query`.
