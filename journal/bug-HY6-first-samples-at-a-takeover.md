# HY6: a lasting series of the standby loses its first samples at a takeover (open)

**Found by** a model that tested HA pairs. [HA pairs](../docs/ha-pairs.md) promises that a sample is dropped only beside another sender's, or if its series was brief or lived only within a takeover.
It is no regression, but what is left of the lasting half of [IX4](bug-IX4-what-only-the-standby-saw.md).

**Recipe.** Two real Prometheus servers scrape one target every 5 s. The exporter shows nine series to the standby alone, each for 100 s. They begin 5 s apart.
Kill the elected sender 30 s after the first begins. When all have ended, compare Fanout's samples with the standby's.

**Showed.** In 3 runs of 3, series that began within about 15 s of the kill lacked samples. Fanout lacked 21 of 180, up to the first six of a series, also 345 s after the kill. Without the kill it lacks none.

**Cause,** by reading. A stint grows only by pleas. Once the standby holds the target, it pleads no more, so the stint stays shorter than a takeover and `lasts` stays false.

**Tried.** Nothing yet. The probe sees the sender's own later samples, which would show that the series lasted.

**Test.** `ingest.TestKnownALastingSeriesThatBeginsAtATakeoverIsStoredWhole`.
