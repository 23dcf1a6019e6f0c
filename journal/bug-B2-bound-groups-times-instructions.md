# B2: a `label_replace`'s groups times instructions are bounded

**Showed:** One with 12,000 groups took all three stores past their memory limit, in turn.

**Cause:** Go's matcher keeps every group for each thread, and nothing reserved that.

**Fix:** `plan.New` refuses a product over 2^20 with 400, and whoever runs the expression reserves 32 bytes for each of the product, the engine's hook too.

**Test:** `plan`: `TestWhatIsTooCostlyToPlanOrToMatchIsRefused`.

**Cost:** A list of 100 KB may have about ten groups.
