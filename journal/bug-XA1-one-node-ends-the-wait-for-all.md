# XA1, XA3: One node's timer ends the wait for senders on all nodes, and too early

- **Found by** CI, in which `TestRulesWaitForASlowSenderThatReturnsLast` failed about 1 run in 50 with the race detector, and by a model that tested rules.
- **Showed.** False pages and wrong recorded values after an outage: when a query node was cut off while a sender replayed through another (XA1), and when a sender returned in the last seconds of the wait (XA3).
- **Cause.** A node took another node's expired watch for good news, and every node ended its wait as soon as any had. And the outage was measured by the seal's clock, which runs on for 3 s into it.
- **Fix.** A wait ends on evidence: see [1240](1240-end-the-wait-for-senders-on-evidence.md). The outage counts from 3 s before the seal's clock stopped.
- **Costs.** The first wait is up to 3 s longer, as the manual always said, and one round of hellos. Two query nodes that cannot reach each other, over stores that do not yet pass on their news, wait for the full 10 minutes.
- **Tests.** `TestRulesWaitForAsLongAsTheOutageAndTenSeconds`, `TestANodeThatLacksNewsOfASenderEndsNoWait`, and the seeded `TestRulesGoOnlyByEvidenceWhicheverLinksAreCut`.
  `TestASlightlyLateSenderDoesNotProlongTheLeastWait` relied on an outage of 12 s counting as 9 s. It now has one of 9 s, with the same limit.
