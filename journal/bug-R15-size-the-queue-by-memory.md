# R15: the queue for Alertmanager is sized by memory

**Showed.** 10,000 of 30,000 alerts were unsent after two minutes.

**Cause.** The queue held 10,000, and dropped the oldest.

**Fix.** It holds as many as the node's groups can keep, and alerts share their link.

**Test.** `rules.TestAllAlertsOfALargeRuleAreSent`.

**Cost.** An Alertmanager that hung let a longer queue fill: see [RX4](bug-RX4-repeats-do-not-pile-up.md).
