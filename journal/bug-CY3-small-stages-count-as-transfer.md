# CY3: small stages count against the transfer budget

**Showed.** With `--max-query-transfer 1KiB`, a query that moved over 128 KiB got 200.

**Cause.** Only the estimates of stages that are sized first were charged.

**Fix.** A stage that is answered at once is charged the bytes that it moved.

**Test.** `root.TestSmallStagesCountAgainstTheTransferBudget`.
