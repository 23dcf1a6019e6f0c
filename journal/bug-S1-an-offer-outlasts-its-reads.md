# S1: an offer outlasts its reads

**Showed.** Backup calls marked all three sound replicas as damaged, for good.

**Cause.** A snapshot that was closed or replaced lost its folder while a read was verifying a file by its path.

**Fix.** The last read of an offer deletes its folder. A read may name only a file of the offer. An offer with real damage is withdrawn, so that it cannot mark the replica again once that has healed. The mark itself no longer lasts (D12).

**Test.** `TestAnOfferKeepsItsFilesUntilItsLastReadHasEnded`.
