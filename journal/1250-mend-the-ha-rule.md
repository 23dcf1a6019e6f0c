# Mend the rule for HA pairs, and leave a takeover's date alone

Testers showed five wrong answers of the rule in plain use (XT2, XT4, XT6, XT8, XT11). Each mend went into the model in `pairstest` first, and then into `Merge` and its three short cuts.
Thinning did not change, so no mend may read a sample that it drops.

## Counters that fall

| Option | Outcome |
| --- | --- |
| Skip lower samples if both copies have only risen for 5 minutes | A second opinion ran it in the model. Not built, since on stores it could not hold: thinning leaves only three of the standby's samples before a takeover, so replicas would differ |
| Go by the merged series' own past | Not built. Each choice would depend on earlier ones, beyond what a merge reads |
| Protect only a change of the lead | Not built. Reads would look no further back, but a counter would still fall when the leader returns after a stuck queue |
| **Go by 130 s of each holder's copy, with at most two samples from before its hold** | Chosen. One copy must have risen, and neither fallen. To ask a rise of both would miss a slow counter that has just stepped |

The price is that a leader's even stretch counts only from 130 s after its start, and not 10 s, so a read looks 120 s further back.
`BenchmarkPairs/fresh` gives a pair's CPU time over that of a twin without senders. Two runs of each, on a busy machine:

| Query | Before | After |
| --- | --- | --- |
| An hour | 1.49, 1.46 | 1.42, 1.49 |
| An instant | 1.61, 1.63 | 1.59, 1.64 |

Reads across a takeover, and writes, were not timed.

## Markers

The first idea was to keep a marker if the merged series' last event is a sample, however old. That depends on how far back a merge has read. So every marker that the holder has sent shows.
The random test then found that a slow series' marker depended on which other groups had samples near it. A group that lacks the series now hides no marker.

## An earlier date for a takeover: failed

A turn begins 11 s after the old leader's last pulse, which hides the first sample of a series that begins then (PA1, HY6). To store an earlier date would need cluster version 5 and 10 s more of hindsight.
So `Merge` dated the new leader's hold 10 s back instead. Each form passed the tests of PA1 and HY6. The counts are of 5 fresh seeds of every story and world, of which 1 has a flaw today.

| Form | Outcome |
| --- | --- |
| Every series | 13 with flaws. Eleven more mix senders in a target. In a world of undeclared shards, a series that goes on gets a marker |
| Only series that the new leader has had lately | 13 with flaws. No false marker, but three more count a state twice |
| Every series, unless only a third sender has it | With the judge loosened to allow the mixing, a large group counts a state twice, on the suite's own seed |

A series that only the dead leader and a third sender have is an ended state, or another shard's live series, with the same bytes. Each form traded a hidden sample for a wrong one, so none stays.
The last is the commit "Try to date a takeover from the old leader's last pulse". What is left to try: let a third sender's run, once it has lasted, take back the early marker.

## Checks

On 1,500 fresh seeds, `Merge`, `Quick`, stretches, settled times, thinning and the ledger equal the model, also with each drawing as a counter.
