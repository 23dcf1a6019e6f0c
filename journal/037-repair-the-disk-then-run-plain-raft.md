# Repair the disk first, then run plain Raft; and make a silent voter a learner

This replaces the mechanism of [009](009-ask-both-peers.md) and [036](036-ask-every-voter.md), and keeps their rule that a replica which starts hears every other voter.

## Problem, and how we knew

A review of `da280d1` found two things, and the first was then reproduced on a running cluster.

1. With one store down, restarting a second stopped all writes until the first returned, and after 24 s every query about the present. Among the 267 stores
   that are left when a zone fails, one will restart.
2. A replica ran Raft on a disk that it did not trust, and about 1,100 lines made up for that. They filtered votes, forged acknowledgements and handovers, and took
   commit indexes from gossip. Raft's proof did not cover the result, and both bugs that had lost writes were in those lines.

## Options

For a disk that cannot be trusted:

| | Why not, or why |
| --- | --- |
| Run Raft at once, and overrule it until the log has caught up (`da280d1`) | see above |
| Trust the disk, or give each disk a member id | loses writes with an old disk: [038](038-keep-the-member-id-across-disks.md) |
| **Copy the best log of the other voters, and only then start Raft** (`9f6636a`) | Raft gets a disk that has kept its promises, and needs no special rule. A leader need not begin a new term when a follower restarts |

For a restart beside a dead store:

| | `TestARestartBesideASilentStore`: 4 kinds of silence, 3 kinds of disk |
| --- | --- |
| Wait for the dead store (the new code, with `demoteAfter` set to 25 hours) | all 12 fail |
| Peers remember each incarnation, so that a disk can prove that it is current | Not built. A copy taken while the store ran has the latest incarnation too. So this proves something only after a clean stop, and not after a kill or a power cut |
| The other two commit a note that the third is out of sync, as Kafka does | Not built. The note must also keep the third from voting and from being counted, which is to filter Raft's messages again |
| **The leader makes the silent voter a learner, by a configuration change** | all pass; the shard is back within 2.6 s of simulated time |

## Choice

[replication.md](../docs/internals/replication.md) has the protocol, its invariants and what it costs in other sequences of faults. The main cost is that a shard with two voters
needs both. If one of them dies just before the third returns, plain Raft would go on and Fanout waits, for that store or for `fanout recover`. So a voter is
demoted as late as the promise of 30 s allows, and gets its vote back as soon as it is heard: within 190 ms, in the worst of 10 simulated seeds.

It is not much shorter than what it replaced. What it gains is that the part outside Raft ends before Raft begins, so that each can be argued alone.

## On separate machines

Three stores and two query nodes ran on five virtual machines of two cores each, whose processors and network are slower and less even than real ones. The build was
`998768b` with the fix of `ab91c0b`. Each store had a million live series and 4.9 GB (`seed --dataset medium --short-history 3h`), and took 66,000 samples a second from
`fanout-lab write`. `fanout-lab witness --rate 20 --series 1000` wrote and read beside that for 15 minutes. A power cut dropped unsynced writes. Each row is one trial, and the first
restart came 30 s after the store fell silent.

| The third store | Then | Ready after | Longest gap between acknowledged writes |
| --- | --- | --- | --- |
| paused | kill the leader; cut the power of one, then of the other; kill the follower | 0.7 to 2.1 s | 2.4 s |
| cut off | cut the power of one; kill the follower; kill the leader | 0.7 to 2.1 s | 3.4 s |
| destroyed | kill the leader; cut the power of the other | 0.5 to 1.9 s | 2.2 s |
| cut off | one comes back with an old disk | 57 s | 58 s |
| destroyed | one loses power, and the other comes back empty | 50 s | 50 s |
| replaced by an empty machine | | 48 s | under 1 s |
| paused for 10 s | kill one, give the other an old disk, and wake the third; start the first 20 s later | 2.5 s after that start; the old disk after 42 s | 23 s: the two rightly wait |

`fanout-lab judge` found no violation in 2.2 million acknowledged samples and 62,767 answers, and a count and a rate of the fleet's `http_requests_total` over those 15 minutes matched the oracle.
The long gaps are the copy of 4.9 GB, within the default limit of 128 MiB a second. **With two voters, an old or empty disk stops writes for as long as its copy takes,**
which for a real store is half an hour. An earlier attempt is not counted: its script started each killed store before the old process had let go of its port, so the store never ran.

## What failed

A second reader, who had not written the protocol, found no flaw in its safety, and these three outside it:

- **Two voters that both restarted, one of them empty, waited for the demoted third,** although the design said that they would not. A guard against an ancient backup
  asked every store in the topology. It now asks only those that the configuration lacks (`ab91c0b`).
- **One false report could erase a shard.** A test that changes bytes in real messages made a report tell of a `fanout recover` that had kept nothing. Its receiver
  gave up its log and passed the news on, and so did the other two. A replica now checks that such a fork is possible, and waits for a peer whose log has entered it.
- **A false report of a commit lived for ever,** since replicas pass on the highest that they have heard ([032](032-stop-on-the-evidence-of-a-commit.md)). Each store that restarted
  then saw two lost disks, and not even `fanout recover` helped. Now the leader's word replaces all others, and a recovery voids what was said before it.

A peer that lies is outside Fanout's promises, but one wrong byte should not spread.

A new leader used to step down if a tick fell between its election and the setting of its timers (seed 91314 at `a08a638`). Timers now count only in the term in which they were
set, and `TestANewLeaderDoesNotJudgeItsQuorumByAnEarlierTerm` holds that.
