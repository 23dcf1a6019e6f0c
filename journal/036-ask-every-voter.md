# A voter that starts asks every other, even of four

This amends [009](009-ask-both-peers.md). [037](037-repair-the-disk-then-run-plain-raft.md) replaces the mechanism, and [039](039-search-every-placement-of-faults.md) checks it.

## Problem, and how we knew

Seed 83807 of the simulation **lost acknowledged writes** with one bad disk. The rule was an old one, and over 60,000 other seeds had not met its flaw.

During a move a shard has four voters for half a second. A quorum is then three, so a replica that started took the word of any two others. The leader committed the entry that
dropped one voter, and from then on the newcomer alone made its quorum. The other two had that entry, but no word of its commit, so they still reported four voters. The leader
was paused, and the newcomer's disk was emptied. It asked those two, and the three elected a leader without the last writes.

## Options

| | |
| --- | --- |
| Report the roster at the end of the log too, and hear enough voters under both | Not built. It mends this seed, but not a silent leader that commits the drop *afterwards*, counting the newcomer's forgotten acknowledgements |
| Have a leader begin a new term before it applies a drop, and so forget them | Not built. It would take the option above as well, and a pause of writes in each move |
| **A voter hears all other voters** | `TestOneOfFourVotersAsksAllOthers` loses an entry without it |

## Choice

The simplest rule. A replica that does not vote still takes the word of two, since that is how a dead store is replaced. So a newcomer must not be told that it is only a learner
once it may have been half of a quorum: a leader drops a voter only when a quorum reports the roster of four, and each saves that commit at once. That part is argued; no seed has needed it.

**It costs** little that 009 did not. While a dead store is being replaced, restarting one of its peers already stopped the shard's writes. Now, for the second in which there are
four voters, so does restarting the newcomer.

## Wrong guesses

- That quorums which intersect under the roster that everybody reports are enough. The roster in force can be one ahead of that.
- That 20,000 clean seeds meant a safe protocol. Both losses that the simulation has found in finished code were in moves.
- That aiming would find such things sooner. A throw-away simulation dealt bursts of faults just as a roster changed. The new code passed its 6,000 seeds, but so did the old.
  A model checker is probably the right tool for joining and moving together; none has been tried.
