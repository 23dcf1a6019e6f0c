# K30: A takeover showed a replaced series beside its successor

- **Found by** a model that tested senders, after the project had listed it.
- **Showed.** 20 pods for 10, in 11 of 80 answers around a restart.
- **Cause.** The new holder's first scrape was stored about 10 s before its sweep.
- **Fix.** Until the sweep, samples that begin or end a series wait in a parcel. [450](450-successors-wait-for-the-sweep.md) has the choice, the cost and what is left.
- **Test.** `TestATakeoverNeverShowsTwoVersions` in `internal/ingest`.
