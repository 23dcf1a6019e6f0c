# IX12: after two stalls the seal was late

**Showed.** `fanout-lab faults --fault ha-pairs --late-window 30s` broke the promise on the seal 1,085 times. One window after the first of two stalls of 19 s, the seal was still 28 s behind.

**Cause.** I10's hold took 5/8 of even the shortest window, and the second stall began it anew.

**Fix.** A hold leaves 30 s of the window, unless [it can outlast a sender's pause](bug-I10-hold-the-seal-after-an-outage.md). So the shortest window has none, and its seal moves as it did before I10. No hold could outlast vmagent's pause there.

**Test.** `shard.TestSealCatchesUpOnOneStallAfterAnother`, and that fault.

**Cost.** Windows under 70 s get a shorter hold. In longer ones, a stall that comes during a hold still begins it anew, since the senders are still pausing: the seal is then back in step within one window of the last stall.
