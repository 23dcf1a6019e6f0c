# XT6: A slow pair changes hands at every scrape

**Found by:** a model that tested HA pairs, on 8d057ec8.

**How it showed:** A group with only 10-minute scrapes showed both senders' samples, so `sum_over_time` gave 415 for 205.

**Cause:** A sender's usual pause came from its last 15 minutes, and was at most 5. So each was dead before its next scrape.

**Fix:** While a sender has at most 8 pulses in 15 minutes, its last 32 pauses of up to 65 minutes count, however old. A ledger keeps just the pulses for that. Turns are stored, so this begins at cluster version 5, and earlier turns stay.

**Cost:** Each sender's first two scrapes still show. A slow leader's death is found after one and a half pauses, and a dead slow sender is remembered for 98 minutes behind the seal. Shards reach version 5 at slightly different times, so a slow group may have two leaders until a promotion settles that.

**Test:** `TestASlowPairReadsAsOneSender` in `internal/storage/pairs/pairstest`, and `TestASlowSenderKeepsTheLeadFromVersion5` in `internal/store/shard`.
