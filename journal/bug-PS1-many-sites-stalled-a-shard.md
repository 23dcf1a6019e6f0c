# PS1: HA pairs of many sites stalled a shard

- **Found by** a model that tested memory and stalls.
- **How it showed.** 800 sites sent the results of the same 50 rules. Another sender's writes to that shard failed after 8 s.
- **Cause.** Each site is a target in its rule's family. A ruling searched and weighed the whole family several times, on the goroutine that applies the log.
- **Fix.** A family of over 8 targets has an index by labels, mark and kind, and only the targets that a claim touches are weighed again. No verdict changes, so it needs no new cluster version.
- **Cost.** A ruling takes 1.0 µs in a family of one, and 1.6 µs in one of 1,000.
- **Left.** These still walk a family, which had at most 1,024 targets until [HZ1](bug-HZ1-many-targets-of-one-instance-stop-a-failover.md): making a sweep's order, settling a doubted parcel, a name with colons beside an instance, and a family that mixes targets with and without an `up`.
- **Tests.** `TestARulingTakesNoLongerAmongManySites` and `TestAnIndexChangesNoRuling` in `internal/cluster/ha`.
