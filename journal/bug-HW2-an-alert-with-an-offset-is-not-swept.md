# HW2: A dead sender's alert was not swept if its rule had a query_offset

- **Found by** a model that tested HA pairs with real Prometheus servers.
- **Showed.** It went on firing after its only sender was killed.
- **Cause.** The sender's scrapes were 30 s ahead of the alert, so it seemed to have gone on without it.
- **Fix.** The alert is overdue by when it last came, and not by its timestamp. The finder's script then passed.
- **Cost.** Any such sweep is later by as long as the last sample took to arrive.
- **Test.** `ingest.TestADeadSendersAlertIsSweptAtAnyQueryOffset`.
