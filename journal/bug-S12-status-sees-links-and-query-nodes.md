# S12: `status` missed a cut link

**Showed.** It succeeded with the link between two followers cut, and stopping the third store then failed every write. It also succeeded with the only other query node dead.

**Cause.** It looked only at each replica's lag.

**Fix.** A replica reports a holder that it cannot hear while the third can. That fails `status`, and leaves the store ready. So does a silent query node.

**Test.** `replica.TestACutBetweenFollowersIsARisk`, `e2e.TestStatusFailsWhileAQueryNodeIsDown`.

**Cost.** A query node that is gone for good must leave the topology before `status` succeeds.
