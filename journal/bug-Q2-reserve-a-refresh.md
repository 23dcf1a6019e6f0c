# Q2: a refresh is reserved before it is joined

**Showed.** One refresh of a cached panel, in whose newest step 100,000 series appeared, took a node past 3 GiB.

**Cause.** The cache joined the new rows to all steps of its entry, and looked at the size afterwards.

**Fix.** A flight reserves its parts and its join. It builds no entry that is too large to keep. If the value itself does not fit, the root computes it without the cache, which can stream.

**Test.** `TestARefreshIsReservedBeforeItIsJoined`.
