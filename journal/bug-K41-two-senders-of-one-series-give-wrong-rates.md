# K41: two senders of one series give wrong rates

**Found by** the developers of 0.2.0, by reasoning.

**How it shows.** OTLP pods without `service.instance.id` write one series in turn, and each turn looks like a counter's reset.

**Why there is no fix.** Prometheus gives the same rates for those samples, and Fanout promises its answers. To tell the senders apart would be to add a label that neither sent. A query node reports those that it sees take turns.

**Test.** `ingest.TestTwoOTLPSendersOfOneSeriesAreNoticed`.
