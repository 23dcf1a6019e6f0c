# BY7: a lone query on an idle cluster got 429 each time

**Showed.** "Other requests hold the memory of store-0", 46 times in a row, with no other request.

**Cause.** A store reserves a scan's reply in an account of its own. If the two together were larger than the pool, the reply found it busy with the scan.

**Fix.** That is a 422, which says how much the query needs.

**Test.** `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients` in `cmd/fanout`.
