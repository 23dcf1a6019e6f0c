# CX7: a leader that stutters in short pauses keeps the lead (open)

**Showed.** In `stutter`, seed 5006, a leader ran for 5 ms after each pause of 500 ms. Two writes took 5.8 s, and some reads over 5 s. The machine was overloaded, so those 5 ms bought less than usual.

**Cause.** Since [A9](bug-A9-depose-a-leader-that-is-held-up.md) a store gives way after two hold-ups of 0.6 s. Shorter ones do not count, however many there are, and a write needs several turns of the loop.

**Fix.** None yet, for want of time. A store could go by the share of the time for which it is held up.

**Test.** `replica.TestKnownALeaderThatStuttersInShortPausesGivesWay`, which is expected to fail.
