# K20: Samples were dropped when there was no room or time to set them aside

- **Found by** the project, as a known limit.
- **Cause.** The fallback was to drop them.
- **Fix.** Without room the request gets 503. Near the seal, a series that goes on is stored. See [401](401-proof-from-the-series-own-shard.md).
- **Test.** `TestWithoutRoomASampleWithoutProofGets503` in `internal/ingest`.
