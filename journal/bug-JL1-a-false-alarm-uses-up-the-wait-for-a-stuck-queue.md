# JL1: a false alarm used up the wait for a stuck queue

- **Found by** a model that traced the judge's failures ([650](650-the-ha-judges-failures-sorted.md)). It was shown only in the simulator.
- **Showed.** While a queue of the holder was stuck, targets mixed both senders' samples, and two states counted twice.
- **Cause.** `suspectQueue` in `ha/appeal.go` began one wait for a sender, and then none until a takeover after its end. A pod's last scrape, or a series with its own timestamps, had begun such a wait minutes before the queue got stuck.
- **Fix.** Each sign of a stuck queue renews the wait, and each parcel has its own bound: twelve scrapes and 3 minutes from its arrival.
- **Not chosen.** To renew the wait without that bound. It mends the story too, but repeated signs would hold every parcel until the seal.
- **Test.** `TestAStuckQueueIsAwaitedAfterAFalseAlarm` in `internal/ingest`.
- **Cost.** Repeated false alarms delay one sender's own series for more of the time, each within that bound. It changes how an entry of cluster version 3 is applied.
