# Two OTLP senders of one series are noticed by their resource

## Problem, and how we knew

Two pods without `service.instance.id` made one series, whose increase of 10 read 5,733, and nothing warned. The stores look for gaps that are short and long in turn,
in one series of each entry. That misses three senders, evenly spaced ones and native histograms.

## Options

| Option | Result |
| --- | --- |
| Derive `instance` from a pod's or host's name (not tried) | It mends the answer, but renames series that exist, and differs from Prometheus and Mimir |
| Warn of each resource without the id (not tried) | Wrong for every service with one process |
| Warn when a series' resource or start time changes (not tried) | Every restart does that |
| Warn when an earlier sender comes back | Chosen |

## Choice

Each query node watches 8,192 series, in 320 KiB. The remedy is Prometheus's: its options for promoting attributes are now flags.
Two senders that keep to different query nodes are left to the stores' test.

## What failed

A resource with one oversized attribute was cut down to its job and instance. With promotion that would have merged pods, so promoted attributes now stay.
A test then showed that the rest made a second `target_info` with fewer labels. Such a resource now gets none.
