# HZ3: a query node logs why it refuses a shard, and saves only what it has heard

**Showed.** A node that refused a shard with lost writes said why in its 503s and in `fanout status`, but not in its log. And one that had heard nothing replaced a file `histories` that it could not read, within 0.1 s of its start.

**Fix.** It logs a refusal that has lasted for a lease, with the next step. It writes the file only once it has heard something new.

**Test.** `feed.TestALossIsLoggedOnceIfItLasts`, `TestANodeThatHasHeardNothingLeavesTheFileAlone`.
