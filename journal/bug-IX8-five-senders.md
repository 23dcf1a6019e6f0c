# IX8: a group of five or more never settled

**Showed.** With eight healthy senders at 15 s, a series was still with the third best after seven scrapes.

**Cause.** A series follows four senders, and gave up the one that it had heard longest ago. That is always the next to send.

**Fix.** It gives up a silent sender, or else the worst. So the best three stay, and show the interval. A sender that may have been forgotten does not count as new to the series, which would add a wait to its takeover.

**Test.** `shard.TestALargeGroupSettlesOnItsBestSender`, `TestASenderThatWasForgottenTakesOverWithoutWaiting`.

**Cost.** A target followed only four senders, so in a larger group a replaced series could count twice for a scrape. [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md) makes room for eight.
