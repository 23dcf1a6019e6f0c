package main

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
)

func series(name string, pairs ...string) (list []labels.Label) {
	labels.FromStrings(append(pairs, "__name__", name)...).Range(func(l labels.Label) { list = append(list, l) })
	return list
}

// fleet returns a remote write of some scrapes of twelve targets: counters, gauges and native histograms.
// Every third target then goes stale.
func fleet(generation string, start time.Time, interval time.Duration, scrapes int) []byte {
	var batch client.Batch
	for target := range 12 {
		var times []int64
		var counter, gauge []float64
		var histograms []*histogram.Histogram
		for i := range scrapes {
			times = append(times, start.Add(time.Duration(i)*interval).UnixMilli()+int64(i*target%7))
			counter = append(counter, float64(i%50*(target+1))) // with a reset
			gauge = append(gauge, math.Sin(float64(i+target)))
			n := int64(i + 1)
			histograms = append(histograms, &histogram.Histogram{
				Schema: 1, Count: uint64(4 * n), Sum: float64(n) * 2.5, ZeroThreshold: 0.001, ZeroCount: uint64(n),
				PositiveSpans: []histogram.Span{{Offset: int32(target), Length: 2}}, PositiveBuckets: []int64{n, n},
			})
		}
		if stale := math.Float64frombits(value.StaleNaN); target%3 == 0 {
			counter[scrapes-1], gauge[scrapes-1], histograms[scrapes-1] = stale, stale, &histogram.Histogram{Sum: stale}
		}
		pairs := []string{"job", fmt.Sprint("job-", target%2), "instance", fmt.Sprint(generation, "-", target), "città", "Zürich"}
		batch.Add(series("requests_total", pairs...), times, counter)
		batch.Add(series("temperature", pairs...), times, gauge)
		batch.AddHistograms(series("latency_seconds", pairs...), times, histograms)
	}
	return batch.Take()
}

// scrape returns a remote write of one scrape of some targets by one sender of an HA pair. The value tells the senders apart.
func scrape(replica rune, at time.Time, targets ...string) []byte {
	var batch client.Batch
	for _, target := range targets {
		for worker := range 6 {
			pairs := []string{"cluster", "shop", "__replica__", string(replica), "job", "paired", "instance", target, "worker", fmt.Sprint(worker)}
			batch.Add(series("paired", pairs...), []int64{at.UnixMilli()}, []float64{float64(replica)})
		}
	}
	return batch.Take()
}

// ballast returns a remote write that adds about a megabyte to a shard's log, and compresses to almost nothing.
// Its samples are behind the seal, so none is stored.
func ballast(shard int) []byte {
	var batch client.Batch
	for i := 0; batch.Samples() < 64; i++ {
		pairs := []string{"n", fmt.Sprint(i)}
		for name := range 8 {
			pairs = append(pairs, fmt.Sprint("x", name), strings.Repeat("x", 2000))
		}
		if s := series("ballast", pairs...); topology.ShardOf(labels.New(s...), stores) == shard {
			batch.Add(s, []int64{time.Now().Add(-24 * time.Hour).UnixMilli()}, []float64{0})
		}
	}
	return batch.Take()
}

// questions reads every sample up to end, and asks for what each other kind of stored structure serves.
func questions(end time.Time) []client.Query {
	last, first := end.UnixMilli(), end.Add(-coldHistory-time.Hour).Truncate(time.Hour).UnixMilli()
	all := []client.Query{
		{Lookup: "labels", Start: first, End: last},
		{Lookup: "label/instance/values", Start: first, End: last},
		{Lookup: "series", Text: "temperature", Start: first, End: last},
	}
	for _, metric := range []string{"requests_total", "temperature", "latency_seconds", "paired", "ballast"} {
		all = append(all, client.Instant(metric+"[7d]", last), client.Instant(metric, last))
	}
	for _, recorded := range []string{"job:requests:rate", `ALERTS{alertname=~"Always.+"}`} {
		all = append(all, client.Instant(recorded+"[7d]", last-5000)) // later evaluations may be under way
	}
	for _, text := range []string{"sum by (job) (rate(requests_total[1h]))", "histogram_quantile(0.9, sum(rate(latency_seconds[1h])))"} {
		all = append(all, client.Query{Text: text, Start: first, End: last, Step: time.Hour.Milliseconds()})
	}
	return all
}
