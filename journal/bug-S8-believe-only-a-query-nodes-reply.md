# S8: commands took a proxy's reply for success

**Showed.** Behind a redirect, `import` stored 0 of 3,000 samples and recorded them as done. `settings` changed nothing and exited with 0.

**Cause.** The client followed redirects, which turn a POST into a GET, and took any 2xx.

**Fix.** Only a GET follows redirects. Each kind of call wants the reply that a query node gives: a 204, a status of `success`, or plain bytes. So a backup cannot store a login page either.

**Test.** `client.TestOnlyAQueryNodesReplyIsSuccess`.

**Cost.** `--url` must name the final address.
