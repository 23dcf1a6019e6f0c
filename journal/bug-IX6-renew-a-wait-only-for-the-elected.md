# IX6: every other appearance of a series was dropped

**Showed.** The elected sender saw a series once. From then on only the standby saw it, briefly each time, and half of those appearances got 202.

**Cause.** Any stored sample renewed the wait, even the standby's own.

**Fix.** It is renewed only if a sender that is no standby has also seen the series since.

**Test.** `shard.TestASeriesThatTheBetterSenderNoLongerSeesWaitsOnlyOnce`.
