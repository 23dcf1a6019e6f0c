# Repeat a roll call on a new link

The fault `cut-link` failed once: a backfill got 503 two seconds after a cut of 3.4 s had healed, because a store had been "silent for 5s".
A ping was lost early in the cut, and TCP's next try was due only after the link would be given up. The roll call waited on that link, and failed with it, although a new link would have worked.

A roll call now asks once more, within the same 3 s. `TestABackfillOutlivesALinkThatAnEarlierCutHasKilled` gave the same message before the change.
To give links up sooner would drop those of stores that are only paused. To repeat any call in the transport would need all of them to be safe to repeat.

This change came after [the audit](345-audit-the-release-after-its-last-fix.md) and the runs on `full`.
