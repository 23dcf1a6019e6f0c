# Let a relabelled series have tenures, and keep the incumbent

**Problem.** [The first rule in the shard](bug-RM1-relabelled-series-merge-across-nodes.md) remembered one holder of a series, and refused both sides of a contest. It ended the silent merges, but it lost valid samples in four ways, each seen in a test or read in the code:

- A backlog that brought the successor first had all of the predecessor's samples refused.
- A predecessor whose queue was over 5 minutes behind lost the rest of its samples.
- Samples from before the upgrade, or from an import, counted as an unchanged series'. So every changed series would have got 400 for 5 minutes at `--finish`.
- Prometheus sends a new series' first sample and the old one's marker for the same time, in that order. The sample was refused.

It had also changed what cluster version 4 sends and applies, after that version was released.

**Choice.** A hold is a list of at most eight *tenures*, each with a hash and its first and last sample. A sample may extend its own tenure either way, or begin one where no other is live. It all begins at cluster version 5, and the query nodes' claims stand in until then.

| Question | Choice | Why |
| --- | --- | --- |
| Who stays in a contest | The incumbent | Refusing both loses a valid series for the sake of a mistake in another |
| The same, in an HA sender's copy | Neither, if the holder is a changed series | Two copies can have different incumbents, and a takeover or a filled hole would join them. One hold for all copies was not built: the senders see a pod go at different times, so it would refuse the slower one's last samples |
| An unknown series for earlier times | Admitted after an ended tenure, or a minute or more before the first | With no margin, two series that begin together and arrive out of order are joined at one point. With 5 minutes, a brief predecessor is lost in a backlog |
| Samples of unknown origin | The shard keeps one bound, of ids and of time, and the next comer goes on from what is under it | A mark for each series would need a walk at the upgrade. The bound of ids lets newer series be judged at once |
| A rival that is later than the holder's last sample | It waits for the end of its entry | The marker is usually later in the same request |
| Memory | Four bytes for a series with one origin, whose samples tell the rest. Whole holds take at most an eighth of the leader's room | A whole hold for each series took stores of 128 MiB to 200: [YN1](bug-YN1-holds-pass-the-memory-limit.md) |
| A successor that is ahead of its predecessor's backlog | 503, while the predecessor gets further | Tenures alone stored 3,966 of a real Prometheus's 5,600 samples after a pause: [YR3](bug-YR3-a-backlog-of-relabelled-series-is-refused.md) |

**What failed.** That minute first held before any tenure. Pods of 20 s were then still lost in a backlog, when the third came before the second. The holder's interval was first read by `RecentTimes`, which sees only the head. Replicas flush at different times, and the seeded test's follower at once had another state than its leader.

**What is left.** In the 10 minutes after `--finish`, a merge that begins with an older series is missed once, and the changed series may then be the one that stays. A merge that a query node was already refusing is still refused.
If two live series' queues drift apart by over 5 minutes, the one ahead takes over, and the two are joined at one point. [SE2](bug-SE2-a-successor-overtakes-the-marker.md) is open.

**Cost.** Each batch and entry has an empty list, of 1 and 3 bytes, to say that its series are unchanged.
