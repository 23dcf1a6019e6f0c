# QU1: a ratio is evaluated again only with room in its budgets

**Showed.** A client got 422, "the transfer budget is 1.0 KiB", for a ratio that moves 0.6 KiB.
**Cause.** Q9's tries of one query draw on one account. The second ran out, which its own client does not see, but another who asked the same waited for that computation and got its error.
The tries' memory adds up likewise, and the reply needs some of that.
**Fix.** No further try once the account has used over an eighth of its memory, CPU or transfer.
**Test.** `query.TestNoClientFailsOfWhatAnotherHasSpentOnEarlierTries`.
**Cost.** Such a query can have a write on one side only, as a slow one can (Q9).
