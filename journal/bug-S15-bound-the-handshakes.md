# S15: bound the handshakes under way

**Showed.** 9,000 unfinished handshakes took a store of 256 MiB to 1,655.

**Cause.** The RPC server began one for every connection.

**Fix.** At most 64 to 512 are under way, by the pool's size. The oldest gives way after 50 ms, and new connections wait in the kernel until then.

**Test.** `TestUnfinishedHandshakesGiveWay`.
