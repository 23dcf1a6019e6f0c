# GZ2: samples without a log also wait for a successor

**Showed.** A store that had lost its log, but not its samples, heard from tombstones that its shard had moved. It deleted the samples, although the new stores had lost their disks.

**Cause.** [GY5](bug-GY5-retire-only-beside-a-successor.md)'s rule held only for a replica with a log. But `fanout recover` can go on from samples alone.

**Fix.** It holds for one that has either.

**Test.** `replica.TestTheLastSamplesOfAShardThatHasMovedAreKeptWithoutALog`.
