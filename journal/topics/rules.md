# Rules

## In force

- [740](../740-run-rules-from-one-record.md) Run rules from one replicated record, and let files only propose
- [741](../741-keep-rules-as-text.md) Keep rules as text, and reserve each parse
- [806](../806-the-words-of-a-bad-file.md) The words of a bad file delay other texts
- [807](../807-texts-that-exchange-rules-change-together.md) Texts that exchange rules change together
- [084](../084-resume-rules-by-replay.md) Evaluate rules on the query nodes, and take over a group by replaying it
- [150](../150-run-rules-behind-on-strong-reads.md) Run rules 30 s behind, on strong reads, after the groups that they read
- [097](../097-let-rules-wait-for-the-backlog.md) Let rules wait for the senders' backlog after an outage, and then catch up
- [098](../098-hand-a-group-over-by-its-progress.md) Hand a group over by its progress, and run its rules ourselves
- [114](../114-compare-each-sender-with-itself.md) See a backlog by comparing each sender with itself, and let one node speak for a group
- [151](../151-bound-catching-up-by-the-backlogs-end.md) Bound catching up by the end of the backlog, and name a group's phases
- [152](../152-index-what-each-rule-writes.md) Find which groups read which by an inverted index, while the files load
- [153](../153-skip-clear-of-the-seal.md) Skip clear of the seal, and give the fault `rules` its cores
- [126](../126-fuse-rules-that-differ-in-one-matcher.md) Fuse the aggregations of rules that differ in one matcher, in ticks of 4 s
- [185](../185-expand-cut-annotations-again.md) Expand annotations again that were cut short, and sweep the rules' simulations
- [186](../186-stagger-groups-that-record-from-each-other.md) Stagger groups that record from each other by a millisecond
- [187](../187-make-fewer-writes-in-a-row.md) Make fewer writes in a row while rule groups catch up
- [266](../266-make-up-for-an-outage-while-the-clock-is-set-back.md) Make up for an outage while the clock is set back
- [752](../752-shorten-the-default-offset-near-the-lookback.md) Shorten the default offset for intervals near the lookback
- [754](../754-run-rules-at-the-senders-time.md) Run rules at the senders' time while all dispute the clocks
- [288](../288-keep-loaded-rule-groups-in-the-first-shard.md) Keep loaded rule groups in the first shard
- [1240](../1240-end-the-wait-for-senders-on-evidence.md) End the wait for senders on evidence

## Replaced, wholly or in the main

- [417](../417-find-a-successor-by-running-it.md) Find a rule's successor by running it
- [480](../480-store-that-a-rule-has-left.md) Store that a rule has left, and keep its alerts out of reach

## What the bugs taught

- [Moving a rule group without changing what it says](../essay-rule-state.md)
- [Rules that make up for an outage](../essay-rules-catching-up.md)
- [Templates and rule files are programs](../essay-templates-and-rule-files.md)
