# QV1: the error of an operand comes before that of a bad k

**Showed.** `topk(NaN, a * on () b)` reported the NaN. Prometheus reports the duplicate series of the operand. Both are a 422.
**Cause.** A store checks the parameter before it reads anything, so the mend of E16 never ran.
**Fix.** The root checks the parameter before it sends the fragment, and on an error first runs the operand by itself.
**Test.** `query/root`: `TestTheErrorOfAnOperandComesBeforeThatOfABadK`.
**Cost.** Such a query reads its operand before it fails.
