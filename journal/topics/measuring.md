# Benchmarks

## In force

- [1061](../1061-measure-0.4.0-at-full-size.md) Measure 0.4.0 at full size
- [1060](../1060-the-upgrade-and-pairs-at-full-size.md) The upgrade and HA pairs at full size
- [004](../004-the-baseline.md) Measure everything against a whole, slow first version
- [017](../017-stateless-dataset-and-batched-oracle.md) Generate samples without state, and judge answers by Prometheus's engine in batches
- [051](../051-measure-every-shape-on-the-same-data.md) Measure every shape of query, with all subjects holding the same untidy data
- [166](../166-check-answers-by-receipts.md) Check answers by each write's receipt
- [167](../167-time-builds-on-the-slice.md) Time builds on the slice
- [176](../176-compare-builds-with-the-same-seeds.md) Compare builds with the same seeds
- [175](../175-keep-one-set-of-figures.md) Keep one set of figures, and the earlier runs here
- [165](../165-follow-people-through-grafana.md) Follow people through Grafana
- [105](../105-measure-overload-as-bursts.md) Measure overload as bursts on top of the mix, and compare builds only in turn

## Measurements, audits and attempts

- [903](../903-every-row-at-full-size.md) The target's rows at full size, with windows
- [905](../905-beside-0-3-0-with-windows-on.md) Beside 0.3.0, with windows as the default
- [780](../780-where-the-time-goes-at-full-size.md) Where the time goes at full size
- [781](../781-what-0.3.0-cost-beside-0.2.0.md) What 0.3.0 cost beside 0.2.0
- [333](../333-measure-the-release-on-full.md) Measure the release on `full`
- [260](../260-run-full-on-machines.md) Run `full` on machines
- [326](../326-measure-the-slice-again.md) Measure the slice again
- [327](../327-compare-every-shape-with-peers.md) Compare every shape of query with the peers again
- [252](../252-measure-the-slice-against-the-target.md) Measure the slice against the target
- [1070](../1070-the-figures-before-0-4-0.md) The figures from before 0.4.0
- [1110](../1110-0-4-0-beside-0-3-0.md) 0.4.0 beside 0.3.0
