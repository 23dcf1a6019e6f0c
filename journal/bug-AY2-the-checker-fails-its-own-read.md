# AY2: the fault checker failed a read of its own

**Showed.** Once, in `rot`: a read with a timeout of 10 s ended after 1 ms with "context deadline exceeded". It could have happened in any fault.

**Cause.** The checker gives up some writes within 5 ms, on connections that reads also use. `net/http` lends a connection out again as soon as a reply without a body has arrived,
and closes it, with the first request's error, if that request's deadline passes at that moment.

**Fix.** Those writes have connections of their own. The traffic and the rules are unchanged.

**Test.** `witness.TestAHastyWriteSharesNoConnectionWithARead`. The race itself lasts microseconds. Against a server that answers at once, beside writes that were given up within 1 ms, 11 of 30,000 reads failed so on shared connections, and none of 28,000 on their own.
