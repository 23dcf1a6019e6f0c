# XG6: The image's default lets anybody replace sealed HA history

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** `fanout up --listen 0.0.0.0:PORT` kept backfill on. One request without a password turned a sum of 24,000 into 0.

**Cause:** `up` gave `--enable-backfill` to every query node. That was judged safe while a stored sample won every conflict, but a sample without a sender goes before an HA sender's.

**Fix:** The flag is among those that only a node on loopback gets, and `up --enable-backfill` asks for it elsewhere. What a backfill may do beside an HA sender's samples is the merge's matter, and is not changed here.

**Cost:** An import into the image needs that flag.

**Test:** `TestUpOpensNothingThatChangesHistoryToOtherMachines` in `cmd/fanout`.
