# Beside a follower that has stopped, the seal goes by the leader's

## Problem, and how we knew

In a stress test of 0.3.0, query nodes could not reach one follower, and the other could not reach the leader. Every write succeeded, and the reported seal fell 100 s behind.

A node reports the least seal of two replicas, so that a follower which is left alone can answer for all that is reported. Here the second was the stopped follower, which was alive and served its past.

## Options

| Option | |
| --- | --- |
| Report the leader's seal less 3 s, if that is later | Chosen. A leader's seal moves only by commits, so the follower that is out of reach has it. No answer's safety rests on this number: see `SettleTime` |
| Leave out a follower once it is 30 s behind | Not built. The seal would still stand for those 30 s |

**Cost.** If the leader then dies too, the stopped follower refuses some windows that were reported as sealed. It already did wherever a fit follower was in reach.

`TestTheSealMovesThoughTheOnlyFollowerInReachHasLostItsLeader` has the case.

## Two other leads of that test

- The status said "no leader" when the leader was only out of reach. A follower that is current now shows that there is one.
- `fanout tenants` took 14 s for 10,000 tenants, since it counts each tenant's series by a look-up of its own, eight at a time. That stays.
