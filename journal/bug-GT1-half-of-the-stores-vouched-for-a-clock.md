# GT1: half of the stores vouched for a query node's clock

**Showed.** In a test of the feed. One of three stores is down, and another shares a machine with a query node. That machine's clock is set back. Reads without a time got 200, with old samples as the newest.

**Cause.** Of two middle values, the median was the greater. So a tie refused a clock that was ahead, and accepted one that was behind.

**Fix.** A tie counts against the clock, either way. If most stores share the wrong clock, see H9.

**Test.** `feed.TestHalfOfTheStoresDoNotVouchForAClock`.

**Cost.** A right clock is refused if half of the stores in reach have both a wall clock and a shards' clock that are ahead, as it was already if they were behind.
