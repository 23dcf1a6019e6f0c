# When a leader should give way

Raft replaces a leader that is silent. It keeps one that is slow, that stutters, or that has lost one link, and writes then take longer than the 5 s that we promise. [Entry 022](022-depose-a-leader-that-limps.md) began to depose such leaders.
Each rule that we added since had the opposite failure too: it deposed a leader when no other store would do better.

## A loop that hangs cannot report it

When a leader's disk hung, another led within 2 s. Yet 60 of 60 writes through the query node in the old leader's zone got 503, because `Status` gave whatever the event loop had last published (A2). Likewise 9 of 40 strong reads waited out their whole timeout,
because their wait was counted in that loop's ticks (A3). A replica whose loop has not turned for 2 s now says that it does not lead, and a wait for a read index also ends after 3.5 s on the real clock.

When syncs came back after 40 s, the store answered every heartbeat that had queued, and each answer had the leader send the same 256 KiB again. Stores of 512 MiB reached 1.1 GiB (CX1). Only the last heartbeat is answered now.

Query nodes had two flaws in finding the leader. The fault `lossy-zone` once held a write for 5.03 s, though in 15 later spells the slowest took 2.7 s (A11). In 150 simulated spells the stores stopped for 2.6 s at most. But a query node that had found the new leader
threw its name away, and the old one, which claims the lead for up to 3.6 s, won each search in which it answered first. That run's logs are gone, so this is the only cause that we found, and not a proof. The search also read a shard's holders only once,
and so asked nobody until its deadline, even 5 s after they were back (CY2). It now reads them every 100 ms.

## Limping

A leader that was paused for 1.1 s at a time stayed under the 1.2 s of silence that deposes one, and up to 91 of 300 writes took over 5 s (A9). Now a store whose loop is held up twice in 3 s for 0.6 s steps down, if a peer's ticks have all been on time for 20 s.
The slowest write then took 2.8 s. The rule does not help on a machine so busy that no peer is prompt.

It also covers a disk whose syncs began to take 0.9 s, which once held writes for 6.4 s because a disk counted as slow only after five syncs (A10). A test holds that change of leader to 4 s, but the old code met that too in simulation, so the case that we saw has no failing test.

The rule did harm in two cases. With one store dead and the third behind, only the slow store could be elected, and it stepped down each time before it had sent anything (TX1). It now steps down only for a voter that has answered it and has all that is committed.
And when all three disks turned slow together, the leader judged its peers by reports from before, and the election held writes for 58 s (TX4). Only a peer that was heard within the last 0.6 s now counts as prompt.

## Crawling

In `stutter`, seed 5006, a leader ran for 5 ms after each pause of 500 ms on an overloaded machine. No pause was long enough to count, and two writes took 5.8 s (CX7). When stores stuttered in turn, none had been calm for 20 s either.

We first tried the share of the last 3 s that the loop had lost. That deposed leaders whose disks were quick but had chance stalls. So a store adds up its lost time until its loop has run freely for 50 ms, and steps down at 1.5 s.
What escapes this does little harm: pauses of under 125 ms, or 50 ms of work between two, which is enough for a write.

At first any peer that had been calm for 5 s would do as a successor. Three corrections followed.

1. With quick disks that stalled for 0.5 s in one sync of fifty, the leader gave way to a peer that was no better, in one run of three minutes in thirty (GZ4). Always waiting for 2.4 s of lost time was tried, and a write then took 4.7 s of the 5 s allowed.
   Now such a peer does only if the leader was itself calm for 5 s before, or after 2.4 s. Otherwise it must have been calm for 20 s. A leader may so give way 0.5 s later.
2. The lead itself can be the burden (AZ1). If syncs take 200 ms while a store leads and 1 ms otherwise, the lead went round for ever: 34 terms in two minutes, where there had been none. A store that has led twice without one free second now stops giving way for crawling.
   Finding that out takes about four changes of leader, so it is still worse than having no rule:

   | Longest stall, at a sync of | 200 ms | 400 ms | 700 ms |
   | --- | --- | --- | --- |
   | No rule on crawling | 1 s | 2 to 5 s | 10 s |
   | The first rule | | 42 s | for good |
   | Now | 2 s | 5 to 9 s | 13 s |

3. That excuse kept a sick store in the lead (AW4). One that stuttered in pauses of 350 ms while the others restarted still led a minute later in 4 of 12 runs. A lead now counts only if the store was not crawling when it took it.

A leader that no query node can reach must hand over too, since it moves the seal only on their word. It waited 20 s for a peer whose syncs had lately been slow, and the seal stood still for 10 s (CV2). It now takes a peer that has been well for 5 s.
If the leader is hidden again and again while both peers' disks stall every 10 s, the lead changes about every 7 s, and a simulated shard takes 15% fewer writes.

## Waiting longer for a slow voter

Beside a dead store there is nobody to give way to, so leaders and candidates wait four times a slow peer's slowest sync ([TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md), which is still open in part). That wait then outlasted its reason. After one sync of 5 s, a failed election was not repeated for 20 s,
and in 4 of 40 runs writes stopped for up to 24 s (AZ2). A refusal now ends the wait, and a link that loses packets gets none, so the longest stall is 4 s again. A link that is reset or rejected loses no packets, and needed the same exception (AW2).
The price is that a reset can change a leader whose only follower has a very slow disk.

One more needless election showed in one simulated run of over 100,000: a new leader judged its quorum by an earlier term's answers (A12). [Entry 037](037-repair-the-disk-then-run-plain-raft.md) had already mended it.

## Demoting a silent voter

A restarted replica must hear every other voter, so the leader demotes one that has been silent for 25 s. A leader that had lost only its own link did that too, and so made itself one of two voters. When it died 35 s later, two healthy stores took no writes until an operator acted (A1).
No voter is now demoted while the third hears it, and after 5 s the lead passes to the store that hears both. Beside one cut link, neither end can then restart without the other. `fanout status` had missed such a cut, and a dead query node too, because it looked only at lag (S12).

A restart within those 25 s stopped the shard until the silent store was back (A4, H22), as when a peer restarted 5 s after a death. For a clean stop we had the leader first demote a voter that had been silent for 3 s. That cost something: if the voter was only cut off,
it could not get its vote back, so writes stopped although two stores ran. We kept it, since a restart takes seconds and a dead store may take days.

For a kill we wrote that no fix was possible. Say that A commits a write with B alone and dies, and B comes back with a disk from just before it. B and C see the same as if there had been no such write. **That conclusion was a wrong guess.**
The argument assumes that the disk is all that outlives a process. [Entry 148](148-prove-a-disk-current-by-marks.md) keeps evidence in shared memory, and replaced the demotion at a clean stop. The argument still holds after a reboot: see [A5](bug-A5-a-power-cut-and-a-store-that-stays-away.md) and [A6](bug-A6-two-voters-need-both.md).
