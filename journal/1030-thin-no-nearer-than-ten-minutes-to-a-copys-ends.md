# 1030: Thin no nearer than ten minutes to a copy's ends

## Problem, and how we knew

After a restore, a shard may hand a series to another that has it too. Some of that shard's replicas have [thinned](960-thin-the-standby-where-the-leader-is-on-time.md) the series by then, and some have not.
If the new samples are a reason to keep some of the standby's, only the second kind still has those. A follower then finds that the leader's upload to a bucket differs from its own day. This had only been reasoned.

`TestThinningBeforeAHandoverLeavesWhatThinningAfterItDoes` gives the real thinner some times of a drawn series, and the rest afterwards. In 204 of 3,000 drawings it ended with other samples than if all had come first. No merged view differed.
The thinner kept 10 minutes at each end of a day, since it cannot see beyond, but took a series' own first and last samples for certain.

## When it can happen

- **Not after a deletion.** A grave keeps a deleted series at its shard until the seal is an hour past its last sample. So the samples that a restore brings back are an hour older than any that a sender has written elsewhere.
- **After two restores.** A shard goes back to before a series began, the series begins again elsewhere, and the shard then gets its newer folders back. The two parts touch or overlap.

## Options

| Option | Outcome |
| --- | --- |
| Hand over the merged series, without a sender | Not built. Thinning allows for any backfill, but the hidden samples would be lost |
| Refuse what lands near a thinned time | Not built. It loses samples |
| Have all replicas thin before the handover | Not built. They hold the same samples only once a day is in one block |
| **Treat the ends of the standby's and the leader's copies like the ends of a day** | Chosen. None of the 3,000 drawings differs |

A series now keeps up to 20 minutes more of its standby in its life. That is 1.4% of one sender's samples if targets are replaced daily.

## What it assumes

The handed samples lie outside the two copies, or the shard has had them before. That holds for any pair, since each sender's samples are cut at one time.
A third sender of the series is cut at its own time. If both of the pair were far behind it at the first restore, its markers can still land in a thinned time.
