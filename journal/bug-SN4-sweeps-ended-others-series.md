# SN4: Sweeps ended series that no HA sender wrote

- **Found by** a model that tested senders.
- **How it showed.** The cluster's own alerts vanished after a takeover.
- **Cause.** A sweep went by labels alone.
- **Fix.** Each shard keeps a bit for each series whose latest sample named no HA sender, and sweeps spare those. Another group's series with the same labels are not spared.
- **Cost.** A map look-up for each stored sample, which was not measured. Checkpoints keep the bits only from cluster version 3.
- **Test.** `TestASweepEndsOnlyWhatItsTargetHasLost` in `internal/store/shard`.
