# I10: the seal overtook a sender that was pausing between tries

**Showed.** With a late window of 2m, a sender that was back 50 s after an outage lost 33 of 231 samples.

**Cause.** The seal began to catch up at once.

**Fix.** It gains nothing for 75 s, or 5/8 of the window if that is less, and then goes faster. It is back in step as soon as before. IX9 shortens the hold after a short stall, and IX12 in a short window.

In a window of 70 s or more, the hold is at least 66 s, or all but 6 s of the window.

**Test.** `shard.TestSealWaitsForASendersNextTry`, `TestSealWaitsForASendersNextTryInAShortWindow`.

**Cost.** In a window under 90 s the seal is back in step later than before, though still within the window. It then makes up its lag in seconds, so a sender that returns last has little time for its backlog.

**Open** for a window under 70 s. No fix is possible: the seal cannot both be back in step within one window, and wait for a sender that pauses for longer. `TestKnownSealWaitsForAPauseLongerThanItsWindow`.

This was later changed by [146](146-hold-the-seal-for-refused-senders.md).
