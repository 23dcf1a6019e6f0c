# HW7: an outage of a vmagent pair's uplink ended live targets

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** After an outage of 90 s, 7 to 9 of 20 targets kept a hole in all their series. No sample was missing. 0.2.0 does the same.
- **Cause.** vmagent often dates a stale marker 1 ms after its scrape. A standby's then looks like a later scrape with nothing alive in it, which `saysGone` in `ha/sweep.go` took for the target's end. When the holder fell silent, the whole target was swept.
- **Fix.** A target with an `up` has gone only if that sender's last `up` is 0 or stale. This is a rule of `Apply`, so it holds from cluster version 3 on.
- **Left,** by reading. A target whose `up` the sender drops has no such witness, and is judged as before.
- **Cost.** If a holder dies as its target ends, and the standby delivers some of its markers but never that of the `up`, the target shows for 5 minutes.
- **Test.** `TestAnOutageEndsNoTargetWhoseMarkersFollowItsScrapes` in `internal/ingest`.
