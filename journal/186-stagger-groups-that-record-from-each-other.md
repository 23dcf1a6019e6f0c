# Stagger groups that record from each other by a millisecond

This changes [150](150-run-rules-behind-on-strong-reads.md).

## Problem, and how we knew

The manual named three cases in which a recorded value differed from the same query asked later.

| Case | One Prometheus, by its design | Verdict |
| --- | --- | --- |
| The source takes over 30 s | never waits, so it misses the result too | a limit |
| The source has a greater query offset | has yet to record for that time too | a limit |
| Two groups record from each other | spreads groups by a hash, so quick groups hardly ever overlap | a bug: our groups are due in ticks of whole seconds, so two with an interval of 1 s always had the same sample time |

`TestGroupsThatReadEachOtherRecordWhatTheirQueriesGiveLater` failed in 8 of 8 stories at `cc5c3ae`.

## Options

With equal sample times no order of whole groups is right: the first misses what the second records.

| | |
| --- | --- |
| Wait rule by rule | Not built. Nodes would exchange each rule's progress, and rules that really feed each other would still have no right order |
| Give the groups other times of evaluation | Not built. Stored state relies on those depending on the group alone |
| **Add a group's place in the circle to its query offset, in milliseconds, and wait strictly by sample time** | Offsets may change already. Each wait is for an earlier sample time, so none is circular |

| To pass the turn between nodes | |
| --- | --- |
| The hello | Up to 1.25 s a turn, which an interval of 1 s cannot afford (an estimate) |
| Put a circle on one node | Not built. Nodes whose files differ could each take the other for the owner |
| **A group that waits asks for its circle's progress, after 20 ms and then ever less often** | Four groups with an interval of 1 s keep up on three nodes, and make up for an outage |

## Choice

The bold rows. The test then passed in 100 of 100 stories.

It costs a circle's groups their fusion with each other, and timestamps that are whole seconds. A thousand groups that all write and read one metric are a circle too, and could never take turns.
So a circle of over 64, or with under 250 ms for each turn, runs side by side as before. That limit is ours and not Prometheus's.
