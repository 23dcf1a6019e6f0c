# BY3: a reply was encoded to its end for a client that had left

**Showed.** Ten wide histograms at 300 steps held a core for over a second after the client had gone. Only `--max-result-size` bounded it.

**Cause.** Nothing after the evaluation looked at the context.

**Fix.** The spool, which every response goes through, takes no more of a large one once its client has left.

**Test.** `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients` in `cmd/fanout`.
