# HW1: A pair behind one relay lost the elected sender's exemplars

- **Found by** a model that tested HA pairs with real Prometheus servers.
- **Showed.** The samples were stored without them.
- **Cause.** An exemplar is dropped if a sample of its series in the same request is. A relay's request has the standby's sample too.
- **Fix.** That goes by series and sender. The finder's script then had 10 of 10.
- **Test.** `ingest.TestARelayKeepsTheExemplarsOfTheElectedSender`.
