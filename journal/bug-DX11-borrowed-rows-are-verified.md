# DX11: a scan verifies what another has read for it

**Showed.** In a test: two equal scans shared a pass, and a sector went wrong after its first check. The second scan, which had taken the first one's rows, passed its own check.

**Cause.** Each view verified only the sectors that it had read itself. If the borrower ended first, one misread could give a wrong 200.

**Fix.** `View.Borrow` is the only way to take another view's rows, and has `Verify` check the lender's sectors too.

**Test.** `TestAScanVerifiesWhatAnotherHasReadForIt`.

**Cost.** A pass whose borrower ends first verifies its sectors once more.
