package ingest

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// scrapesOfFull returns a body with one sample of so many series of the largest fleet.
func scrapesOfFull(t testing.TB, count int) []byte {
	fleet, err := dataset.New(dataset.Spec{Size: "full", Seed: 1, End: 1_800_000_000_000, History: 3_600_000})
	require.NoError(t, err)
	var scraped []dataset.Series
	for slot := 0; len(scraped) < count; slot++ {
		for target := range fleet.TargetsIn(slot, fleet.Spec().End, fleet.Spec().End) {
			for _, family := range dataset.Families {
				scraped = slices.AppendSeq(scraped, target.Series(family))
			}
		}
	}
	var message prompb.WriteRequest
	for i, s := range scraped[:count] {
		message.Timeseries = append(message.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(s.Labels(), nil), Samples: []prompb.Sample{{Timestamp: fleet.Spec().End, Value: float64(i * i)}}})
	}
	return compress(&message)
}

func dealOut(t testing.TB, r *request, body []byte) {
	require.NoError(t, decode.ReadMessage(bytes.NewReader(body), nil, func(message []byte) error {
		d := decode.New(r, decode.Source{})
		return d.Fill(func() error { return d.Version1(message) })
	}))
	r.split()
}

// BenchmarkRounds decodes requests of one large scrape each, and encodes a round's worth of them for 402 shards.
func BenchmarkRounds(b *testing.B) {
	const inRound, shards = 50, 402
	for name, c := range map[string]struct {
		samples int
		reused  bool
	}{"steady": {6600, true}, "catching up": {10_000, true}, "piling up": {10_000, false}} {
		body, layout := scrapesOfFull(b, c.samples), topology.FirstLayout(shards)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var queues [shards]shardQueue
			for b.Loop() {
				var round []*request
				for range inRound {
					r := newRequest(layout, nil)
					dealOut(b, r, body)
					for i := range r.parts {
						l := &queues[r.parts[i].Shard]
						l.running = true
						l.submit(&r.parts[i])
					}
					round = append(round, r)
				}
				for i := range queues {
					if l := &queues[i]; len(l.queue) > 0 {
						runtime.KeepAlive(l.encode(l.queue))
						l.queue = l.queue[:0]
					}
				}
				for _, r := range round {
					if b.ReportMetric(float64(r.used), "bytes/request"); c.reused {
						r.release()
					}
				}
			}
			b.ReportMetric(float64(len(body)), "bytes/body")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*inRound*c.samples), "ns/sample")
		})
	}
}

func TestALargeRequestGrowsItsListsOnce(t *testing.T) {
	message, err := snappy.Decode(nil, scrapesOfFull(t, 10_000))
	require.NoError(t, err)
	account := budget.NewPool("query-0", 64<<20).Open()
	r := &request{account: account, limit: decode.MaxRecordBytes}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, r.Fill(func() error { return decode.New(r, decode.Source{}).Version1(message) }))
	runtime.ReadMemStats(&after)
	require.Len(t, r.samples, 10_000)
	require.Less(t, int64(after.TotalAlloc-before.TotalAlloc), 2*r.used)
	require.Equal(t, r.reserved, account.Held())
	require.InDelta(t, 1.15, float64(r.reserved)/float64(r.used), 0.15)
}
