# HW5: an outage during a handback leaves ended series (open)

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** After an uplink outage of 75 s, a count of 30 read 31 to 39, in 7 of 9 runs. 0.2.0 was right in 7 of 7.
- **Cause,** by reading. The scrape that gave way is set aside and stored, and the sweep then spares its series.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test yet.
