# HW7: an outage of a vmagent pair's uplink ends live targets (open)

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** After an outage of 90 s, 7 to 9 of 20 targets kept a hole in all their series. No sample was missing. 0.2.0 does the same.
- **Cause,** by reading. vmagent often dates a stale marker 1 ms after its scrape. `saysGone` in `ha/sweep.go` takes that for the target's end.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test yet.
