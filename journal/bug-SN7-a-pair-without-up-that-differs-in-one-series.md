# SN7: One differing series parts a pair without `up` everywhere (open)

- **Found by** a model that tested senders.
- **Cause.** `placement.part` marks the senders, and not the target.
- **Fix.** None was tried. [400](400-turns-for-targets-proof-for-series.md) has the plan.
- **Test.** `TestKnownWorldsKeepTheInvariants` in `internal/ingest`, kind "a pair without up that differs in one series".
