# XG11: A revoked token passes on an idle node

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** Ten seconds after a user's removal, 11 of its 12 parallel requests got 200.

**Cause:** One request read the file of users again, and the others went by the last reading meanwhile, however old that was.

**Fix:** No request goes by a reading that is a second old: it waits for the next. One request renews the reading after half a second, so on a busy node no other waits. A timer was rejected, since after a pause requests could again come before it.

**Cost:** The file is read twice a second. If reading it hangs, requests wait.

**Test:** `TestARevokedTokenDoesNotPassWhileTheFileIsRead` in `internal/api`.
