# The HA judge's failures, sorted

## Problem, and how we knew

CI gives the judge of HA groups in `internal/ingest` few seeds. On fresh ones it failed 22 of 1,500 worlds and 6 of 1,440 stories, and nobody knew which of those were new bugs.

    go test ./internal/ingest -run TestWorldsKeep -v -ha.first-world=920000 -ha.worlds=100
    go test ./internal/ingest -run 'TestAPairReadsAsOneSender$' -ha.stories=24

A model traced each, from what both senders sent, what was stored, and the target's turns. None was repeated on real processes.

## The sorting

| Cases | What happened | It is |
| --- | --- | --- |
| 19 worlds, "not covered" | A state had three or four samples, all between the old holder's last scrape and the new one's first | [PA1](bug-PA1-a-pair-without-up.md) |
| World 920011, "invented" | Each sender had its own result of one rule. A handover's marker hid it for 3 s, and the other's for 12 s | [NF6](bug-NF6-last-samples-after-a-handover.md) |
| World 920090, "invented" | Two sites' rules behind a relay were one target | [PA6](bug-PA6-a-relay-joins-two-sites-rules.md) |
| World 920019, "no one view" | A new standby's slow alert came before its first `up`, and before the preferred sender's first evaluation. The standby kept it for four evaluations, and the fifth gave way. Nothing was hidden or doubled | [K31](bug-K31-a-new-pair-with-a-long-interval.md), though no sender was silent |
| `15s,none,seed=16` | A state flapped in step with the scrapes. The standby saw one version for three scrapes, and the holder saw others | [HY4](bug-HY4-a-lasting-version-counts-twice.md) |
| `15s,stuck_queue,seed=23`, `30s,stuck_queue,seed=23` | A false alarm had used up the wait for the queue | New: [JL1](bug-JL1-a-false-alarm-uses-up-the-wait-for-a-stuck-queue.md), mended |
| `60s,restart,seed=22`, `240s,restart,seed=12` | Only the old holder saw a state, before and after the handover | New: [JL2](bug-JL2-a-brief-state-that-spans-a-handover.md), open |
| `2s,restart,seed=23` | The sweep spared a series that another target listed | New: [JL3](bug-JL3-a-sweep-spares-a-series-that-another-target-lists.md), open |

So 23 are known bugs, 5 are three new ones, and none is a mistake of the judge. It stays as strict as it was.

## Wrong guesses

- World 920019 first looked like the judge's mistake, since a handback may drop a scrape. But a healthy pair should need no handback.
- The story without a fault looked like the worst. It is the documented rule: what lasts for three scrapes in one sender is stored.

## After the fixes

With JL1 mended, and [WH3](bug-WH3-a-holders-late-marker-passes-for-its-targets-end.md) to [WH8](bug-WH8-a-scrape-that-is-stored-in-part.md) beside it, 4 of the 1,440 stories fail, and the same 22 worlds. No other does.
The two kinds of world with 260 targets have no fault, and were not run again after the last fix.
