# RF4: listing alerts took their node past its memory limit

**Found** by a model that checked clients' records against the promises.

**Showed.** Eight clients listed 3,000 alerts, each with 4 KB of `<>` in an annotation. A node of 256 MiB reached 296 MiB (P5, P29).

**Cause.** A node's report to another was reserved as four times its text. But `encoding/json` writes six bytes for such a character, into a buffer that grows and is then copied. The account also closed before the reply was sent.

**Fix.** `budget.Account.JSON` reserves the text as it is written, and leaves out the escapes for HTML, which no node needs. `Pool.ReplyJSON` holds a reply until it is sent. The same load reached 214 MiB, and 210 with control characters, which must be escaped.

**Elsewhere.** The copies of firing alerts, the table of metadata, exemplars, and the lists that query nodes gather from each other now go the same way. A request to Alertmanager is cut at 1 MiB after escaping, where one had 5.9 MB.
Responses to clients were sound: they are written in pieces to a spool, which counts what it gets.

**Cost.** A node whose pool is full refuses such a reply. The messages are the same JSON values, so every release reads them.

**Tests.** `rules.TestAReportIsReservedUntilItIsSent`, `budget.TestJSONIsReservedAsItIsEscaped` and `notify.TestAPostIsBoundedAfterEscaping`.
