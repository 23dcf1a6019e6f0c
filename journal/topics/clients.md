# Clients, imports and deployment

## In force

- [155](../155-one-parser-for-each-kind-of-value.md) One parser for each kind of value, which refuses what has two readings
- [160](../160-keep-a-misconfigured-senders-samples.md) A misconfigured sender gets 503 where its protocol allows, and is counted
- [162](../162-notice-otlp-senders-by-their-resource.md) Two OTLP senders of one series are noticed by their resource
- [755](../755-mimirs-names-at-mimirs-path.md) Give OTLP metrics Mimir's names at Mimir's path, in new clusters
- [156](../156-merge-replicas-in-the-importer.md) The importer merges HA replicas itself
- [157](../157-divide-remote-reads.md) Remote reads are taken whole, and halved until they fit
- [158](../158-aws-settings-with-minio.md) AWS's library reads the settings, and minio still makes the requests
- [172](../172-an-import-stops-at-another-sender.md) An import stops where it meets another sender
- [180](../180-recognise-a-snapshot-by-its-scrape-durations.md) Recognise a snapshot's server by its scrape durations
- [191](../191-import-only-with-stated-or-shown-labels.md) Import a Prometheus's blocks only if its labels are stated, or the cluster shows them
- [267](../267-keep-a-forgotten-label-from-spoiling-later-imports.md) Keep a forgotten label from spoiling later imports
- [415](../415-import-by-turns.md) An import takes turns for each target
- [348](../348-page-long-lists-in-the-browser.md) Load a list whole, and search and page it in the browser
- [902](../902-the-charts-budgets-follow-the-shards.md) The chart's disruption budgets follow the shards
- [1211](../1211-leave-out-the-time-of-a-relabelled-series.md) Leave out the time of a relabelled series
