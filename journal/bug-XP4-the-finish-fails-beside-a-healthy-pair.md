# XP4: `--finish` failed beside a healthy pair

**Found by** a model that tested upgrades.

**How it showed.** A pair's series came and went, and the finish of an upgrade from 0.3.0 gave up after 182 s.

**Cause.** Some sample of the standby was always set aside. After the rise the old rulings hear of no sender, so they waited their longest for the rest of its story.

**Fix.** From cluster version 5 such samples are decided once the other sender's scrape has had the time to be stored, and after 45 s at most. The same script's finish takes 133 s, of which 90 are the wait before the rise.

**What failed.** Only making them due did not help: a decision that is due is still adjourned while the series may be going on.

**Test:** `TestSamplesThatAreSetAsideAreSoonDecidedAfterAnUpgrade`.
