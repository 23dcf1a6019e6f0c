package samples

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

func heapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkCandidates gives an hour of the same samples to Prometheus's head, without its log, and to ours.
func BenchmarkCandidates(b *testing.B) {
	b.Run("prometheus", func(b *testing.B) {
		s, o := newBenchShard(b), tsdb.DefaultHeadOptions()
		o.ChunkDirRoot = b.TempDir()
		refs, before := make([]storage.SeriesRef, len(s.ids)), heapBytes()
		h, err := tsdb.NewHead(nil, nil, nil, nil, o, nil)
		require.NoError(b, err)
		defer h.Close()
		app := h.Appender(b.Context())
		for id, key := range s.keys {
			refs[id], err = app.Append(0, KeyLabels(key), s.now-1, 0)
			require.NoError(b, err)
		}
		require.NoError(b, app.Commit())
		created, none := heapBytes(), KeyLabels(nil)
		var took time.Duration
		var ids []ID
		var ts []int64
		var vs []float64
		for end := s.now + hourMillis; s.now < end; s.now += dataset.Interval {
			ids, ts, vs = ids[:0], ts[:0], vs[:0]
			for _, id := range s.ids {
				for ts, vs = s.series[id].Append(ts, vs, s.now, s.now+dataset.Interval-1); len(ids) < len(ts); {
					ids = append(ids, id)
				}
			}
			s.samples += len(ids)
			timed(&took, func() {
				for lo := 0; lo < len(ids); lo += 128 {
					app := h.Appender(b.Context())
					for i := lo; i < min(lo+128, len(ids)); i++ {
						if _, err := app.Append(refs[ids[i]], none, ts[i], vs[i]); err != nil {
							b.Fatal(err)
						}
					}
					require.NoError(b, app.Commit())
				}
			})
		}
		b.ReportMetric(float64(took)/float64(s.samples), "append-ns/sample")
		b.ReportMetric((created-before)/float64(len(s.ids)), "new-heap-B/series")
		b.ReportMetric((heapBytes()-before)/float64(len(s.ids)), "heap-B/series")
		runtime.KeepAlive(s)
	})
	b.Run("slots", func(b *testing.B) {
		s := newBenchShard(b)
		s.run(b, hourMillis)
		n, with := float64(len(s.ids)), heapBytes()
		b.ReportMetric(float64(s.appending)/float64(s.samples), "append-ns/sample")
		b.ReportMetric(float64(s.layout.Load().segments[0].Size())/n, "index-B/series")
		require.NoError(b, s.Close())
		s.writer = writer{}
		b.ReportMetric((with-heapBytes())/n, "heap-B/series")
		runtime.KeepAlive(s)
	})
}
