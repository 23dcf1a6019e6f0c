# Where the manual disagreed with itself

A model that listed the promises of 0.2.0 found thirteen places where two texts disagree. The stronger text stands, unless it cannot be kept. Where the system falls short of it, the README lists a bug.

| | The texts | What stands |
| --- | --- | --- |
| X1 | No query sees a deleted series; the README said that one may | P14. A paused node no longer brings it back. A write that a proxy holds looks the same as a new one (K6) |
| X2 | Writes resume in 5 s; 20 s for a slow disk; 7 s in a nap | 5 s. In a nap it counts from the write, which wakes the peers: `query.TestWritesResumeInTimeWhenALeaderFailsInItsSleep`. The slow disk is TX5 |
| X3 | No write fails with a zone away; backfills and deletions need three replicas | Both. One replica answers for sealed history (P25), and every answer has a backfill (P14). A replica that is cut off cannot do both, so P26 can only mean remote write and OTLP. L2 excepts only backfills, so the README lists the deletions that fail in an upgrade |
| X4 | The seal waits for any 503; not for a tenant's rate | P21. The tenant's case is K28, whose fix let one tenant stop everybody's seal |
| X5 | Only documented errors; the reference lacked some | P31. The reference has them (RC2) |
| X6 | A takeover's gap is two scrapes and 30 s; or 20 s | 30 s. A scrape is overdue only after 15 to 20 s, and the sender may have lagged before it died. With the judge's limit at 20 s, `ingest.TestAPairReadsAsOneSender` found 26 s at an interval of 2 s. We did not try a shorter wait, which would hand over for mere lateness |
| X7 | A 202 stores nothing; some such samples are stored later | They may be stored later. Dropping them was the loss SN1 |
| X8 | A rule file is read in a second; or a minute | A second. What is left is BS3 |
| X9 | An oversized write gets 413; or 503 first | 413. The 503 is BX1 |
| X10 | A limit refuses waking an idle series; a tenant's does not | Both. P41 says what a limit may refuse, and a tenant's refuses less |
| X11 | Alerts are current ten minutes after a backlog; not behind slow groups | The exception. An alert that reads a group cannot be current before that group's evaluation has ended, however long it takes |
| X12 | Growth fails no request; backfills get 503 in a move | P51. The 503 is MV2. Trying it also found MV1 |
| X13 | An early plan left out upgrades, growth, tenants, the rules API, deletion and exemplars | They are released, and their promises hold |
