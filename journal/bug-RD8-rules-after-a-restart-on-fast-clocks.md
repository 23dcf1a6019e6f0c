# RD8: After a restart on fast clocks, rules recorded the future

- **Found by** a model that checked a record of requests.
- **Showed.** All nodes ran 3 hours ahead for 80 s. Rules recorded zeros up to 978 s ahead, and `absent_over_time` fired.
- **Cause.** Rules wait on only for senders that gain on the clock, and these stayed just as late.
- **Fix.** They also wait while senders write and none has agreed with the clocks, which is the seal's own test.
- **Cost, and what is open.** A cluster whose senders are all over a minute late looks the same, and its rules wait 10 minutes after such a restart. They must run in the end, so clocks that stay fast for longer still do this harm.
- **What failed.** A wait for as long as the dispute lasts. The test's alert on absence then did not fire. But the nodes see only the difference between the clocks, so the same happens when theirs are right and the senders are late: no rule would run again, and no alert would say so.
- **Test.** `TestRulesWaitWhileEverySenderDisputesTheClocks` and `TestKnownRulesWaitForAsLongAsTheClocksAreDisputed` in `internal/rules`.
- **Fixed in 0.4.0** by [754](754-run-rules-at-the-senders-time.md), which replaces that wait and those tests.
