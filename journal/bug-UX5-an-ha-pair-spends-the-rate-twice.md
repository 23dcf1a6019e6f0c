# UX5: an HA pair spends its tenant's rate twice

- **Found by** a model that moved from Mimir as a new user would. 0.3.0 has it too.
- **Showed.** With Mimir's `ingestion_rate` of 1,000 copied, a pair of 700 samples a second got 503 for 17 of 80 requests.
- **Cause.** `AdmitSamples` charged every sender. Mimir drops the standby first.
- **Fix.** A group spends what its busiest sender does. Each node keeps how far each of four senders is behind that one, and what a sender catches up is free. Nodes tell each other the samples by sender, in a field that earlier releases ignore, so the senders may use different nodes.
- **Not chosen.** Charging only the leader lets a standby flood for nothing. Dividing by the number of senders does so with idle ones.
- **Cost.** A tenant that makes up senders gets up to four times its rate. A sender's first request is charged in full. A node keeps about 250 bytes a group, for at most 100,000.
- **Test.** `TestAnHAGroupSpendsWhatItsBusiestSenderDoes`.
