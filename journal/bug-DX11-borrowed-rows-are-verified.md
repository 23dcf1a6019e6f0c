# DX11: a scan verifies what another has read for it

**Showed.** In a test: two equal scans shared a pass, and a sector went wrong after its first check. The second scan, which had taken the first one's rows, passed its own check.

**Cause.** Each view verified only the sectors that it had read itself. If the borrower ended first, one misread could give a wrong 200.

**Fix.** At first the borrower verified the lender's sectors too. Since [DX3](bug-DX3-two-changes-within-one-read.md), rows are made only from verified copies, and need no later check.

**Test.** `TestAScanTakesNoRowsThatAnotherHasMisread`.
