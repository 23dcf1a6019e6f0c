# A6: a store dies just before one that was long away returns

**Showed.** Writes get 503 until the dead one is back.

**Cause.** The returning store had lost its vote, so the shard had two voters.

**Open.** No fix is possible while either of two voters may restart without the third. If the survivor went on with the returned store and then lost its disk, it and the dead store could revive the old history. `fanout recover` ends the wait.

**Test.** `replica.TestKnownTwoFaultsCloseTogetherStopWrites`, which is expected to fail.
