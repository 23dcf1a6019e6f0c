# AW2: a store waited for a slow peer's answer on a link that had broken

**Showed.** In simulation, as a result of [TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md). After one slow sync, a vote that was lost in a reset was not asked for again for up to 20 s. And a leader whose links were rejected went on leading for four more of a peer's syncs.

**Cause.** Only lost packets ended the longer wait. A link that is reset or rejected loses none.

**Fix.** The transport also tells whether a link has failed. There is no longer wait for such a peer, and one that has begun is cut short.

**Test.** `replica.TestAVoteThatIsLostInAResetAfterOneSlowSyncIsSoonAskedForAgain`, `TestALeaderWhoseLinksAreRejectedDoesNotWaitForSlowDisks`, `transport.TestABrokenLinkIsNoticedEvenIfItHasBeenReplaced`.

**Cost.** A reset can change a leader whose only follower has a very slow disk.
