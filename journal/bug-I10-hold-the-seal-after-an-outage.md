# I10: the seal overtook a sender that was pausing between tries

**Showed.** With a late window of 2m, a sender that was back 50 s after an outage lost 33 of 231 samples.

**Cause.** The seal began to catch up at once.

**Fix.** It gains nothing for 75 s, or 5/8 of the window if that is less, and then goes faster. It is back in step as soon as before. IX9 shortens the hold after a short stall, and IX12 in a short window.

**Test.** `shard.TestSealWaitsForASendersNextTry`.

**Open** for a window under about 100 s. Beyond the window no fix is possible: the seal cannot both be back in step within one window, and wait for a sender that pauses for longer. `TestKnownSealWaitsForAPauseLongerThanItsWindow`.
