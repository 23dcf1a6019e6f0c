# VR2: a group overtook its source as an outage ended

- **Found by** a model that checked a record of requests. 0.2.0 has it too.
- **Showed.** After all stores were down for 36 s, 2 to 5 of 20 groups that copy another's result stored its previous value. It is a race.
- **Cause.** A reader waits for a source that is under 30 s late, or that is catching up after an outage. Nodes hear the shards again a moment before those know that there was an outage. In that moment neither held, and the outage's first seconds could be evaluated.
- **Fix.** A seal's clock that is over 15 s behind counts as an outage too. The finder's script showed it in 2 of 8 runs before, and in 0 of 8 after, side by side.
- **Not traced.** With a late window of 2 minutes and repeated outages, one run had a reader up to 20 s ahead. Near the seal no evaluation waits, which is K37.
- **Test.** `TestAReaderDoesNotOvertakeAsAnOutageEnds` in `internal/rules`.
