# XM3: turns pass the memory limit (open)

**Found by** a model that tested the system at its limits.

**How it shows.** 100 HA groups have 250 senders, which report every 10 minutes. Five or six samples of 25,000 series took stores of 128 MiB to 137 and 158, against 30. Nothing was refused.
Since senders' paces are known at intervals of up to an hour, it is worse: three samples took a store to 324 and 326 MiB, against 134 just before. Probably more senders count as alive in each turn.

**Cause.** Only `admitSender` checks the room. Each turn lists every live sender, and lasts for the retention.

**Proposed fix, not tried for lack of time.** Bound the turns of admitted senders too.

**Test, expected to fail.** `shard.TestKnownTheTurnsOfAdmittedSendersKeepToTheirRoom`.
