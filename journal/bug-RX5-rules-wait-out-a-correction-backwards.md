# RX5: rules wait out a correction of the clocks backwards (open)

**Showed.** After all wall clocks were set back by 100 s, no rule ran for 100 s, though all stores were restarted as the warning advised.

**Cause.** A shard's clock never goes behind its log's last stamp, so a restart confirms nothing. The advice is corrected.

**Tried.** A new epoch of the stored state lets a group go on from the earlier time. But nothing says whether the jump was a correction or a fault, and after a fault
it would resolve true alerts by old samples. It needs an operator's word, as `--confirm-gap` is for a jump forwards.

**Test.** `rules.TestKnownRulesGoOnAfterACorrectionBackwards`, expected to fail.
