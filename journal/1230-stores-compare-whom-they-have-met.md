# Stores compare whom they have met

## Problem, and how we knew

[730](730-a-process-that-wakes-heeds-its-peers.md) has a peer tell a replaced machine of its successor. Three scripts and stories showed peers that cannot: a learner, a peer that has rebooted, and one that had never answered the old machine ([XK1, XK6, UL1](bug-XK1-XK6-UL1-a-woken-machine-finds-a-peer-that-cannot-tell.md)).

## Options

Only the last was built. The others were rejected by argument.

| Option | Outcome |
| --- | --- |
| Keep the counts on disk, as both reports proposed | It misses a peer with an empty disk. An old disk would accuse both sound peers, which then wait for that very store |
| Pass counts on at second hand | Nothing orders two machines, so a stale word would stop the successor |
| Number a store's machines | It needs a clock, or peers that remember |
| Put each process into the configuration | A new format, and an entry for every reboot |
| **Each store says whom it has met, and nobody gets a vote while they disagree** | Chosen. It keeps nothing, accuses nobody, and needs no cluster version |

## Choice

[HISTORY.md](../internal/replica/HISTORY.md#a-machine-that-wakes-out-of-date) has the five rules.

**Cost.** A learner with one broken link gets no vote, if it has not heard that voter since its own start. A store that reboots waits while its two peers know each other under different marks, unless the newcomer is still polling. Some polls take another round trip. Reports grow by about 25 bytes for each other store of their shards.

## What failed

Fresh seeds of `TestSimulationOfNamesakes` broke the first version twice, at 163 and 183. A learner had met both machines, and was promoted by a report from before the second. That one had taken the learner's count for news of a predecessor, since it had no vote.
It now remembers that, and polls again if such a store stands or leads by a vote that its own log lacks.

The first version of each rule was too strict, and existing tests showed it.

| First rule | What it stopped | Now |
| --- | --- | --- |
| Wait while a peer that polls has not met the third store | Two reboots beside one broken link | Ask that peer again, once |
| Wait whenever the marks differ | The same | A process that polls without a mark is harmless |
| Repeat every poll after a reboot | A store that reached its peers one after the other | Only if they knew different processes before it |
| Each voter must report that it has met the learner | A move whose zone died at its first step took 5 s more | The learner reports for both |
| An incoming store waits for a silent voter's usual 25 s | Moves beside a cut | It is demoted after 5 s, as for a poll |
