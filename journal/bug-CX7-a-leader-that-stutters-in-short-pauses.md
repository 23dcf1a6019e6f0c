# CX7: a leader that stuttered in short pauses kept the lead

**Showed.** In `stutter`, seed 5006, a leader ran for 5 ms after each pause of 500 ms. Two writes took 5.8 s, and some reads over 5 s. The machine was overloaded, so those 5 ms bought less than usual.

**Cause.** Since [A9](bug-A9-depose-a-leader-that-is-held-up.md) a store gave way after two hold-ups of 0.6 s. Shorter ones did not count, however many there were. And it gave way only to a peer that had been calm for 20 s, so when stores stuttered in turn, the third kept the lead.

**Fix.** A store also adds up the time that its loop loses, until the loop has run freely for 50 ms. At 1.5 s it steps down for a peer that has been calm for 20 s. [If the run began after a calm, or has lasted 2.4 s](bug-GZ4-chance-stalls-depose-no-leader.md), it does if a peer has been calm for 5 s, even one that limped before, or took its own pauses for a slow disk.
What stays under that rule does little harm: pauses of under 125 ms, or 50 ms of work between two, which is enough for a write.
The share of the last 3 s that was lost was tried first. It deposed leaders whose disks were all quick, with chance stalls.

**Test.** `replica.TestALeaderThatStuttersInShortPausesGivesWay` and `TestLeadersThatStutterInTurnEachGiveWay`. The tests of starved stores and busy disks are unchanged.

**Cost.** A flag in the reports between stores. A leader whose syncs all take over 125 ms, under steady load, now gives way to a quick peer.
