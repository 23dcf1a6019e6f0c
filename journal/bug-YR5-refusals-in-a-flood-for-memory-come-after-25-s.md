# YR5: refusals in a flood for memory come after 25 s (open)

**Found by** a model that checked a record of requests against the promises.

**How it shows.** Nodes of 128 MiB on four busy cores get range queries from 120 clients for 20 s, a quarter with `count_values`. All 76 and 72 refusals took over 5 s, with a median of 25 s. The last answer came 19 and 15 s after the last request. With 1 GiB, refusals for memory took 3.3 s at the median. It is near B16, B20 and XM10.

**Cause.** It is partly read, and not traced. A read is refused on an estimate only in its first 1.5 s. One that finds the stores' memory busy after that tries again until `GiveUpAfter` (`Request.OutwaitsStores`). The lanes' estimate seems to leave such reads out.

**Proposed fix, not tried for lack of time.** Count reads that wait for memory in the estimate, so that new ones are refused at once.

**Test.** None yet. Without a traced cause, only timing shows it.
