# BY2: a reader failed for another's deadline

**Showed.** By reading, and then in tests. A panel that followed a computation whose first client had gone got 429, though the queue was short. One that came in the last second of that computation's two minutes was told that it had timed out.

**Cause.** A group was refused by the deadline of its first request, also if that had passed long ago, or if others shared the group. And a flight's timeout counts its wait as [unwanted work](bug-B15-work-that-nobody-waits-for-goes-last.md), but went to all its readers.

**Fix.** A deadline refuses a group only if all its members' have passed by its turn, and nobody follows them. A reader who came over a second after a flight began does not share its timeout, and begins another.

**Test.** `admit.TestNobodyIsRefusedForAnothersDeadline`, `cache.TestAReaderThatRevivesAFlightHasItsOwnTime`.

**Cost.** A panel that always takes too long is begun again by a reader that would have failed with it.
