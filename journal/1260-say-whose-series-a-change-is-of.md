# Say whose series a change is of

## Problem, and how we knew

[XM1](bug-XM1-a-change-expires-everybodys-panels.md): a change had only times, so an import kept every panel of those times uncached for days.

## Options

Only the last was built. The others fell to examples on paper.

| Option | Why not |
| --- | --- |
| Give backfills the shared labels that late writes have | An entry of an import has many jobs and metrics, which share nothing. And a cell gathers all that ever wrote to it: after A's backfill yesterday, each of B's today would name A too |
| Keep the text of all tenants, jobs and metrics | It would serve any matcher, but a deletion may leave no label behind, and each deletion would have to wipe it |
| A Bloom filter for each change | Its size is fixed, though most changes have one series, and it fills up for all tenants together |
| **Four sorted lists of 32-bit hashes** | |

## Choice

A change lists its tenants, their jobs, their metrics, and the jobs' metrics. A list that grows too long stands for any, and the others go on working. A collision only claims too much.
Late writes get short lists, since a late region has all jobs in each entry, and each replica reports to each query node. The shared labels stay beside the lists, for other labels and for regular expressions, until the next deletion.

**The stamp is the hard part.** To join two changes gives the older one's series the newer stamp, and so expires a panel that was computed in between. So changes are no longer merged by sample time as they come, but for late ones within 500 ms.
A full log joins those with equal lists first, then those of the same jobs, then of the same tenants, and only among changes whose distance is a fraction of their age. It never forgets one. A panel that is asked for meanwhile takes a later version, so such a join cannot reach it.

The lists are a protobuf field that earlier releases ignore and drop. Without it a change stands for any series, so this needs no cluster version. What `Apply` derives from an entry's changes is as before.

## What failed

A deletion first read its series' labels through a `View`, which hides the tenant's label. It then claimed the wrong tenant, and so too little. The seeded test found that.

That test first lost the cache's files at each restart. On a fake clock with no delay, each backfill's roll call replaced the leaders, and a timeline keeps only 32 eras. A microsecond of delay ended that.
