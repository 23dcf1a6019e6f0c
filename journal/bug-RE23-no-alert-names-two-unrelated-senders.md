# RE23: No alert names two unrelated senders that hide each other (open)

- **Found by** a model that read the changes of promises. P42 said that an alert names such senders, and the assertion on its metric had been removed.
- **Showed.** Two sites with one sender each share a `cluster`, and both scrape a `localhost:9100`. Only the leader's series of that target show, as in 0.3.0. But nothing tells the operator.
- **Cause.** `FanoutHASendersCollide` went with the code that told pairs from unrelated senders. `FanoutHAGroupCrowded` needs three senders.
- **Remedy.** Give each site its own `cluster`. Both senders' samples are stored, and a selector with the replica label reads them.
- **No fix has been tried.** A store could count, for each group, the `up` series that only one sender has. No query's answer need depend on that.
- **Test.** The subtest of `e2e.TestUnrelatedPrometheusServersThatShareAnUp`. It asks for 0.3.0's metric, so a fix under another name must change it.
