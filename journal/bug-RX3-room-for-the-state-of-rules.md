# RX3: the state of rules has room of its own

**Showed.** A full shard, or `--max-series-per-metric`, refused the state of a new alert or rule. The rule then showed an error, and a takeover would have begun the alert again.

**Cause.** All of the state is one metric, and met the limits as any other does.

**Fix.** It meets none until it has an eighth of `--max-series`. Beyond that it is limited as before, since alerts can run away too.

**Test.** `shard.TestTheStateOfRulesHasRoomOfItsOwn`.

**Cost.** A shard may pass `--max-series` by an eighth.
