# Bound catching up by the end of the backlog, and name a group's phases

## Problem, and how we knew

A group that catches up had to show every 5 minutes that it gained. Each wait for another group renewed those 5 minutes. Two slow groups that read each other renewed them for ever (RW5).
A source without alerts had only to gain at all, so it too could keep its readers' alerts late for an hour.

## Options

| Option | Result |
| --- | --- |
| A wait for a mutual source renews nothing | Passes RW5's story, but bounds nothing else |
| Every group skips at a deadline, and nothing is filled in (not built) | Deletes about 600 lines, but leaves holes that can be filled with right values |
| A deadline in each group (not built) | It starts again when the group moves |
| **One cutoff for the cluster, for groups that feed alerts** | Counts from the end of the wait for the backlog, which nodes tell each other. Other groups go on for as long as they gain |

## Choice

The cutoff is 6 minutes after the backlog is in. Readers wait 3 minutes more for their sources to skip, so that they do not take missing results for a fact.
After an outage of an hour, a chain of three groups whose source needed 30 minutes had its alert at the present within 10, in each of eight stories with a restart. Both recorded series were whole 40 minutes later.
RW5's story passes at 24 phases, eight of them with both groups slow.

It costs `ALERTS` a hole where a group that gained steadily would have closed it: one that needed 15 minutes after an outage of 34 now has 210 of 336 samples.

`group.step` became a pure function from a situation to one of ten phases, and one small method for each. The fields for pacing and for a clock's jump have their own types.
`meanwhile.go` stays: each of its guards has a test with a false page, and we found no simpler form that keeps them.

## What failed

- **A cutoff at 8 minutes.** The evaluation under way, the skip of each group in turn and the next evaluation took over 2 minutes, with evaluations of 50 s.
- **Going on waiting for sources until the tenth minute.** Two groups of 50 s each then ran in turn, fell behind again, and each skipped for the other's hole. After the cutoff, a reader now waits only for a source that is still before it.
- **A second, short skip counted as mere slowness,** and was never filled. A skip at the cutoff now always joins the hole.

## Wrong guesses

We took the wait for the backlog to be independent of the seal. With a late window of 30 s it was the seal that ended it. Once the seal held still after outages, the fault `rules` found evaluations still owed at its audit.
By the arithmetic, a sender that is always late had stretched the wait by the 75% that a queue gets at first sight. That stretch is now bounded by the late window, and the log says when the wait begins and ends.
