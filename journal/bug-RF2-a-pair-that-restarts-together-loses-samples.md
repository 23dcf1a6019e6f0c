# RF2: A pair that restarted together lost samples of one sender's series

- **Found by** a model that checked a record of requests.
- **Showed.** Both senders were down for a minute. The preferred one scraped first, but its request came second. A series that only it had lost 7 samples at an interval of 4 s, and 6 at 5 s.
- **Cause.** The standby got a short turn. The stint began before that turn and was shorter than a takeover, so it passed for brief.
- **Fix.** That of [RE1](bug-RE1-a-stall-cuts-a-hole-in-a-lasting-series.md): the samples go on from their sender's stored ones, across its absence.
- **Test.** `ingest.TestAPairThatRestartsTogetherLosesNothingOfOneSendersSeries`, which lost the same 7 and 6 without the fix.
