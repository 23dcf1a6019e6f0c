# 882: Let a read say how far back a sample can change it

## Problem, and how we knew

In a shard with copies, every write outdated cached steps from 3 minutes before it. `TestAHealthyPairKeepsItsRecentStepsCached` showed a panel that is asked every 15 s computing 215 s of steps each time.
Yet a timely sample reaches back only if it makes a standby's run last, or undoes one.

## Options

Only the last was built.

| Who knows that nothing reaches back | Why not |
| --- | --- |
| The write, by looking up the leader's copy | A digest for each sample. It would miss copies of other groups, and a sample without a sender would have to look for copies too |
| The write, by a table of all active families | An estimated 20 bytes for each series, rebuilt from all labels at each start, and a random access in the quickest loop of `Apply` |
| The selection, from each copy's last time | Unsound. After three failed scrapes, the standby's third sample may arrive just after the leader's next |
| A replica, by remembering what it has answered | Another replica reports the change if that one dies |
| **The read, which has all copies at hand** | Chosen |

## Choice

Each reply has a `pairs.Settled`: no sample at or after *Open*, which is 30 s before the replica's safe time, can change what was read before *Until*. For an even leader, that is its last sample. For a merge by the rule, it is the start of any run that is still open.
A change carries its samples' own times beside the widened ones, and the cache narrows it for each extent. The write path does nothing new.

That panel now computes at most 60 s. A late write may also be served stale for 20 s again, as without pairs. The widened end had hidden that it was late.

**The full 3 minutes remain** for a change of the turns, a sample that is over 30 s old, a series with several groups or with samples without a sender, and a value that must match a pin exactly.
They also remain once for a value from another query node or from disk, since neither form has the field.

## Wrong guess

A run that has lasted seemed settled. But with three senders, the second's next sample dates its run back again, over the third's. The random test found that at seed 45.

## Checks

`pairs.TestLaterSamplesChangeNothingThatAMergeCallsSettled` passed on 6,000 seeds. `TestCachedPanelsEqualTheModelOfHAGroupsAtThePresent` passed on 68, with real stores. With a cache that never reaches back, it failed on 3 of 8.
