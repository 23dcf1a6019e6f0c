# SE2: A relabelled successor's samples are refused if they overtake the marker (open in part)

**Found by** a model that read where features meet.

**How it shows.** A pod is replaced, and relabelling gives both pods' series the same labels. Prometheus sends a vanished target's markers about two scrapes late. The successor's samples get 400 until then, or for 5 minutes if no marker comes.

**Mended** by [tenures](1190-let-a-series-have-tenures.md): a marker that another query node has carried, a marker later in the same request, a successor that comes wholly first, and one that is [ahead in a backlog](bug-YR3-a-backlog-of-relabelled-series-is-refused.md).

**Why the rest is open.** When the sample arrives, the shard holds the same as it would for two live series, one of which is a little late. These ways were reasoned through, and not built:

| Reply | Why not |
| --- | --- |
| 503 until the holder's next sample or marker, when it is not late | A sender's queue is in order and waits for each reply, and a small Prometheus has one. The evidence is behind the refused request, so it never comes, and all its other series wait too |
| Store it if the holder has missed a scrape | Two live series in different queues then take turns, and each turn fakes a counter reset. That is XO2 again |
| Acknowledge it and keep it aside | If it proves a rival, an acknowledged sample is dropped. If it gets 400 instead, a refused sample appears later |
| Store each origin as a hidden copy | Nothing is lost, but the series that the rules were to shed are all kept, and a merge no longer gets 400 |

**Test:** `TestKnownASuccessorThatOvertakesTheMarkerIsStored`.
