# NF5: At a takeover, a series over its tenant's limit got 202

- **Found by** a model that tested the newest fixes. No release had it.
- **Showed.** A tenant was exactly at its limit, and the new holder brought another series. Three requests got 202, and that series was never stored.
- **Cause.** A new holder's new series wait for the sweep ([450](450-successors-wait-for-the-sweep.md)). A query node asked whether the tenant was full only after it had seen a refusal, and there had been none.
- **Fix.** It always asks before it holds back a new series that is in turn.
- **Cost.** One more request for a grant in such writes, for about 10 s after a handover, if the tenant has a limit. No room is reserved, so a tenant that fills up while a parcel waits still has it refused.
- **Test.** `TestANewHoldersSeriesOverItsTenantsLimitAreRefusedAndNotHeldBack` in `internal/ingest`.
