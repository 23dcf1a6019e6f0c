# PW1: a store that is out of reach does not count as gone back

**Showed.** In a test on fake stores, one store fell silent, and the other two forked the shard. They then returned with folders from before the fork. A running query node followed them, and so would lack the writes since.

**Cause.** A return to an ancestor needs all three stores ([HZ1](bug-HZ1-only-three-stores-undo-a-fork.md)). But the silent one's last report counted, which was from before the fork.

**Fix.** All three reports must be within their leases.

**Test.** `feed.TestAStoreThatIsOutOfReachHasNotGoneBack`.

**Cost.** A running node refuses an undo until it reaches the third store, as a restarted one already did.
