package ingest

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// BenchmarkSenders times requests of 2,000 series, as several kinds of sender shape them, from the body to batches for 30 shards.
func BenchmarkSenders(b *testing.B) {
	const requests, perRequest, queues = 16, 2000, 16
	fleet, err := dataset.New(dataset.Spec{Size: "medium", Seed: 1, End: 1_800_000_000_000, History: 3_600_000})
	require.NoError(b, err)
	var scraped, queued []labels.Labels
	for slot := 0; len(queued) < requests*perRequest; slot++ {
		for target := range fleet.TargetsIn(slot, fleet.Spec().End, fleet.Spec().End) {
			for _, family := range dataset.Families {
				for s := range target.Series(family) {
					if scraped = append(scraped, s.Labels()); s.Labels().Hash()%queues == 0 {
						queued = append(queued, s.Labels())
					}
				}
			}
		}
	}
	sample := func(i int) (int64, float64) { return fleet.Spec().End + int64(i/50), float64(i * i) }
	inRequestsOf := func(size int, all []labels.Labels, reshape func([]prompb.Label) []prompb.Label) (bodies [][]byte) {
		for some := range slices.Chunk(all[:requests*perRequest], size) {
			var message prompb.WriteRequest
			for i, series := range some {
				t, v := sample(i)
				message.Timeseries = append(message.Timeseries, prompb.TimeSeries{Labels: reshape(prompb.FromLabels(series, nil)), Samples: []prompb.Sample{{Timestamp: t, Value: v}}})
			}
			bodies = append(bodies, compress(&message))
		}
		return bodies
	}
	version1 := func(all []labels.Labels, reshape func([]prompb.Label) []prompb.Label) [][]byte {
		return inRequestsOf(perRequest, all, reshape)
	}
	var version2 [][]byte
	for some := range slices.Chunk(queued[:requests*perRequest], perRequest) {
		message, symbols := new(writev2.Request), writev2.NewSymbolTable()
		for i, series := range some {
			t, v := sample(i)
			message.Timeseries = append(message.Timeseries, writev2.TimeSeries{
				LabelsRefs: symbols.SymbolizeLabels(series, nil), Samples: []writev2.Sample{{Timestamp: t, Value: v}},
				Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: symbols.Symbolize("Help for " + series.Get("__name__"))},
			})
		}
		message.Symbols = symbols.Symbols()
		version2 = append(version2, compress(message))
	}
	asItIs := func(ls []prompb.Label) []prompb.Label { return ls }
	targetLast := func(ls []prompb.Label) []prompb.Label { // as vmagent leaves them
		place := func(l prompb.Label) int {
			return slices.Index([]string{"instance", "job", "namespace", "pod", "region", "cluster"}, l.Name)
		}
		slices.SortStableFunc(ls, func(a, b prompb.Label) int { return cmp.Compare(place(a), place(b)) })
		return ls
	}
	ofPair := func(ls []prompb.Label) []prompb.Label {
		return slices.Insert(ls, 1, prompb.Label{Name: "__replica__", Value: "prometheus-0"})
	}
	benchmarkBodies(b, "whole scrapes", version1(scraped, asItIs), (*decode.Decoder).Version1, "")
	benchmarkBodies(b, "16,000 at once", inRequestsOf(8*perRequest, scraped, asItIs), (*decode.Decoder).Version1, "")
	benchmarkBodies(b, "one of 16 queues", version1(queued, asItIs), (*decode.Decoder).Version1, "")
	benchmarkBodies(b, "unsorted", version1(scraped, targetLast), (*decode.Decoder).Version1, "")
	benchmarkBodies(b, "tenant", version1(queued, asItIs), (*decode.Decoder).Version1, "team-a")
	benchmarkBodies(b, "HA sender", version1(queued, ofPair), (*decode.Decoder).Version1, "")
	benchmarkBodies(b, "version 2.0", version2, (*decode.Decoder).Version2, "")
}

func benchmarkBodies(b *testing.B, name string, bodies [][]byte, read func(*decode.Decoder, []byte) error, owner string) {
	b.Run(name, func(b *testing.B) {
		layout, samples := topology.FirstLayout(30), 0
		var queue shardQueue
		for b.Loop() {
			for _, body := range bodies {
				r := newRequest(layout, nil)
				d := decode.New(r, decode.Source{HA: defaultHALabels, Version: version.Newest, Owner: owner})
				require.NoError(b, decode.ReadMessage(bytes.NewReader(body), nil, func(message []byte) error {
					return d.Fill(func() error { return read(d, message) })
				}))
				require.NoError(b, r.completeCopies())
				r.split()
				for i := range r.parts {
					runtime.KeepAlive(queue.encode([]*part{&r.parts[i]}))
				}
				samples += r.sentSamples()
				r.release()
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
	})
}
