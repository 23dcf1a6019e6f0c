# XN3, XN8: the seal overtook senders that were catching up

**Found by** a model that tested real senders.

**How it showed.** After an outage of four late windows, a vmagent that drained at 1.5 times its rate lost 316 of 426 scrapes (XN3). After a restart, 210 of 300 senders that waited for bcrypt got 400, with a window of 30 s (XN8).

**Cause.** The seal waited only for 503s of the cluster's, and then caught up by a fixed date. The gate told it nothing of a password that had missed its turn. Nor did it wait for a sender that its tenant's rate held back.

**Fix.** Query nodes [report such backlogs](1270-hold-the-seal-on-evidence-of-a-backlog.md). The gate holds the seal whenever a password first proves right within 75 s of a write's missed turn, which no stranger can bring about.

**Cost.** The seal may be up to 24 hours later. A sender that waits behind nothing but wrong passwords from its own host still holds nothing.

**Tests.** `TestTheSealWaitsForABacklogThatGains` and the others beside it, `TestABacklogReachesAStoreThatItsNodeDoesNot`, `TestTheSealHearsOfSendersThatWaitForTheirPasswords`.

The same model found that `OPTIONS /-/ready`, HAProxy's default check, got 404. The probes now answer it as they answer GET.
