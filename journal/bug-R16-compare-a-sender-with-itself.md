# R16: a sender is compared only with itself

**Showed.** A sender that was catching up hid behind one that is always late, and a true alert resolved.

**Cause.** Senders were told apart by their lateness.

**Fix.** Each queue is followed by itself, which was mended before this entry.

**Test.** `rules.TestAnAlwaysLateSenderDoesNotHideOneThatIsCatchingUp`.

**Open, and no fix is possible.** A sender that is not back 70 s after an outage looks the same as one that has died, and alerts on those must fire. So some wait must end too early: `TestKnownRulesWaitForASenderThatReturnsLate`.
