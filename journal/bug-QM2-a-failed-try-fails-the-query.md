# QM2: an answer that a write has overtaken is not given when the next try fails

**Showed.** A ratio that a write had overtaken was evaluated again. The stores fell silent, or the query's time ran out, and the client got the first answer with a 200: 2, where all values were 1.

**Cause.** The error of a later try was dropped.

**Fix.** The last try gives the answer or the error.

A try begins only within 250 ms, but then has no limit beside the query's timeout. That is meant. It waits as any query that came just then would, and to cut it short would mean the doubtful answer, or an error where waiting gives the right one.

**Test.** `query.TestAnAnswerThatWasOvertakenIsNotGivenIfTheNextTryFails`.

**Cost.** Such a query fails where one that came up to 450 ms later would have (the look for a write can take 200 ms). It also fails if the earlier tries have left too little of its timeout, or if it needs over seven eighths of a budget.
