# XM5: The exemplars of many tenants stalled all writes

**Found by** a model that tested limits.

**How it showed.** With 4,000 tenants and full rings, an exemplar cost each replica 370 µs, and another tenant wrote nothing for 16 s.

**Cause.** `Ring.trim` listed and compared all tenants' shelves at nearly each `Add`.

**Fix.** The shelves are in a heap, in the same order, so replicas of any release keep the same exemplars.

**Test:** `TestAFullRingTakesAnExemplarAsEasilyWithTenTimesTheTenants`.
