# K29: the seal can pass a write that waits at the edge of the late window

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**How it shows.** A sample is under 10 s inside the window when it is first sent. It waits for a busy shard, gets 503, and its resend gets 400.

**Cause.** The seal hears of a write only once that is refused.

**Why it stays.** Word of a write takes time to reach the leader, so some margin is needed by any design.

**Failed attempt.** A write that had waited for a second was made to hold the seal, as a refusal does. All stores were then paused for 1.5 s, beside a sender that was 14 s behind the late window. Nobody got a 503, yet the reported seal trailed the window by 48.7 s, where P20 allows 40. The hold lets in writes from behind the window, and those take 30 s to settle.

**Test.** `shard.TestKnownTheSealWaitsForAWriteThatIsYetToBeRefused`.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
