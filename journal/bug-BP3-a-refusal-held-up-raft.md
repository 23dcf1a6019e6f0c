# BP3: one refused call could hold up a link's Raft messages

**Showed.** By reading [BV7](bug-BV7-a-peers-smaller-calls-are-not-reserved.md)'s fix, and then in a test. Overloaded stores of 64 MiB do refuse their peers' scans.

**Cause.** A link's reader queues its own refusals. If 4 MiB of replies were waiting for a slow link, it read nothing more until they had left: no Raft message, and no cancellation.

**Fix.** A full outbox still takes 256 KiB of errors, which is over 2,000 refusals. Only a flood beyond that is left unread.

**Test.** `transport.TestRefusalsBehindLargeRepliesDoNotHoldUpRaft`.
