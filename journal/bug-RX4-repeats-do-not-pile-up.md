# RX4: repeats do not pile up while Alertmanager hangs

**Showed.** By reading, after [R15](bug-R15-size-the-queue-by-memory.md): an Alertmanager that hangs takes 1,536 alerts a minute off the queue. With more firing, each minute's repeats stayed in it, with annotations of their own, and none of it was reserved.

**Cause.** The library's queue counts alerts, not bytes, and knows no repeat.

**Fix.** The queue is now ours. A repeat replaces the alert that is waiting, and so shares the text that its group has reserved. One that nobody repeats leaves when Alertmanager would have ended it. The queue and each request are bounded in bytes.

**Test.** `rules.TestRepeatsDoNotPileUpWhileAlertmanagerHangs`, `TestAlertsThatNobodyRepeatsLeaveTheQueue`.

**Cost.** Of the metrics `prometheus_notifications_*`, only `sent_total`, `errors_total`, `dropped_total` and `queue_length` remain.
