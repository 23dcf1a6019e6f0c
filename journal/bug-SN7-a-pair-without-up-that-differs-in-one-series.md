# SN7: One differing series parts a pair without `up` everywhere

- **Found by** a model that tested senders.
- **Cause.** `placement.part` marks the senders, and not the target.
- **Fix.** From version 3 on, a difference in one target no longer makes two senders without `up` unrelated. No cost was measured.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a pair without up that differs in one series".
