# AV1: a very slow link from a leader held writes for over 5 s

**Showed.** Under the fault checker's load, `tc` held what a leader sent to the query nodes to 40 or 200 kbit/s. Writes took up to 6.3 s (P26).

**Cause.** Any byte makes a peer prompt. Receipts waited behind the replies to reads, which kept trickling in, so no batch went by way of the followers.

**Fix.** A caller that has waited 100 ms sends an *echo*, an empty call whose reply must queue like any other (`transport/clog.go`). The link is *clogged* once that has taken a second
and four times the usual delay of pings, unless it has brought 4 MiB a second meanwhile. A write then goes round it, as round a silent one. The slowest took 2.4 s.

**Test.** `ingest.TestAWriteGoesRoundALinkThatIsClogged`, `transport.TestOnlyASlowLinkWithABacklogIsClogged`.

**Cost.** Up to ten empty calls a second to a peer that is being waited for. A link that is faster than 4 MiB a second is never clogged, however long its backlog.
