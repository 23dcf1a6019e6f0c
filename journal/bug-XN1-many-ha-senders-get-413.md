# XN1: an exporter with many values of `cluster` gets whole batches 413

- **Found by** a model that tested real clients, with XN2. 0.3.0 stored both.
- **Showed.** Each such value makes an HA group. With 1,500 and the names of kube-prometheus-stack, a default Prometheus dropped every batch, with other targets' samples. With 2,100, a vmagent sent its 413 again for ever (XN2).
- **Cause.** Every part of a request carried all its pulses, so those had to fit 128 KiB. A request could also have only 2,048 senders. Neither bound says that the node could never take it.
- **Fix.** The senders are divided into bundles of 128 KiB of pulses, and each bundle has its own parts. A sender's samples stay in the entry that has its pulses, since that is where a shard refuses a sender too many. A request may have 65,535 senders. No message has changed.
- **Not chosen.** Naming each sender once needs a new message, and only moves the bound.
- **Cost.** None for a request with one bundle. One with more sends each shard all of them, about 100 bytes a sender. 413 remains for over 65,535 senders, 15 MiB of pulses, or 128 KiB from one sender, which takes over 10,000 samples.
- **Tests.** `TestEachSeriesOfABatchMayHaveItsOwnSender` and `TestTooManySendersOfAGroupAreRefused`.
