# GU5: a copy whose log begins beyond its samples loads only the samples

**Showed.** In simulation. A replica's samples are older than the start of its log, as in a catch-up, or when only they were put back. Just then it gives way. The copy's log has its last writes, but a store that starts on the copy drops them.

**Argument.** An entry cannot be applied without all that came before it, since it names series by the ids that those gave. The entries in between were cut only when the samples or a peer had them, so
that peer must have lost them too. Those that the store's own archive still has are not copied, and go with it. Copying the archive would mend that part, and was not tried.

**Test.** `replica.TestKnownACopyLoadsALogThatBeginsBeyondItsSamples`.
