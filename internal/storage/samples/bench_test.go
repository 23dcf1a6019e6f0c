package samples

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A benchShard is one of 15 shards of the medium fleet: 67,000 live series,
// which are scraped in an order that has nothing to do with their ids.
type benchShard struct {
	*DB
	now     int64
	series  []dataset.Series
	keys    [][]byte
	ids     []ID
	entries uint64 // of the log

	samples, scrapes                   int
	headBytes, diskBytes               int64 // summed over the scrapes
	flushedBytes, mergedBytes          int64
	appending, cutting, flush, merging time.Duration
}

const benchEntrySamples = 256

func newBenchShard(b *testing.B) *benchShard {
	s := &benchShard{now: start + 6*hourMillis}
	fleet, err := dataset.New(dataset.Spec{Size: "medium", Seed: 1, End: s.now, History: hourMillis})
	require.NoError(b, err)
	for series := range fleet.Select(s.now, s.now) {
		if ls := series.Labels(); topology.ShardOf(ls, 15) == 0 {
			s.series, s.keys = append(s.series, series), append(s.keys, AppendKey(nil, ls))
		}
	}
	s.DB = openTest(b, b.TempDir(), Options{HeadBytes: func() int64 { return 64 << 20 }})
	for _, key := range s.keys {
		id, err := s.Create(key)
		require.NoError(b, err)
		s.ids = append(s.ids, id)
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(s.ids), func(i, j int) { s.ids[i], s.ids[j] = s.ids[j], s.ids[i] })
	checkpoint(b, s.DB, 0)
	s.writer.head.fill = leastCapacity // not drawn at random, so that runs compare
	return s
}

func timed(total *time.Duration, f func()) {
	start := time.Now()
	f()
	*total += time.Since(start)
}

// run writes the next stretch of time, cutting and compacting as a store would.
func (s *benchShard) run(b *testing.B, millis int64) {
	const batch = 64 // as the state machine prefetches
	var (
		ids []ID
		ts  []int64
		vs  []float64
	)
	for end := s.now + millis; s.now < end; s.now += dataset.Interval {
		ids, ts, vs = ids[:0], ts[:0], vs[:0]
		for _, id := range s.ids {
			for ts, vs = s.series[id].Append(ts, vs, s.now, s.now+dataset.Interval-1); len(ids) < len(ts); {
				ids = append(ids, id)
			}
		}
		s.samples += len(ids)
		timed(&s.appending, func() {
			for i, id := range ids {
				if i%benchEntrySamples == 0 {
					s.entries++
					s.BeginEntry(s.entries)
				}
				if i%batch == 0 {
					s.Prefetch(ids[i:min(i+batch, len(ids))], vs[i:])
				}
				if outcome, err := s.Append(id, ts[i], vs[i]); outcome != Stored {
					b.Fatal(outcome, err)
				}
			}
		})
		stats := s.Stats()
		s.scrapes, s.headBytes, s.diskBytes = s.scrapes+1, s.headBytes+stats.HeadBytes, s.diskBytes+stats.DiskBytes
		if s.Due() {
			timed(&s.cutting, func() { s.Cut(Checkpoint{}) })
			timed(&s.flush, func() { require.NoError(b, s.Flush()) })
			flushed := s.layout.Load().blocks
			s.flushedBytes += flushed[len(flushed)-1].Size() + s.layout.Load().spanFile.Size()
			timed(&s.merging, func() { require.NoError(b, s.compact(b.Context())) })
			if blocks := s.layout.Load().blocks; len(blocks) < len(flushed) {
				s.mergedBytes += blocks[len(blocks)-1].Size()
			}
		}
	}
}

// BenchmarkWrite divides the wall time of an hour of writing by its samples.
func BenchmarkWrite(b *testing.B) {
	s := newBenchShard(b)
	for b.Loop() {
		s.run(b, hourMillis)
	}
	b.ReportMetric(float64(s.appending)/float64(s.samples), "append-ns/sample")
	b.ReportMetric(float64(s.flush)/float64(s.samples), "flush-ns/sample")
	b.ReportMetric(float64(s.merging)/float64(s.samples), "compact-ns/sample")
	b.ReportMetric(s.cutting.Seconds()*1000/float64(s.flushes.Load()-1), "ms/cut")
	b.ReportMetric(float64(s.headBytes)/float64(s.scrapes*len(s.ids)), "head-B/series")
	b.ReportMetric(float64(s.diskBytes)/float64(s.scrapes*len(s.ids)), "mean-disk-B/series")
	b.ReportMetric(float64(s.flushedBytes)/float64(s.samples), "flushed-B/sample")
	b.ReportMetric(float64(s.mergedBytes)/float64(s.samples), "merged-B/sample")
	b.ReportMetric(float64(s.Stats().DiskBytes)/float64(s.samples), "disk-B/sample")
}

// BenchmarkLookup empties the processor's caches between batches, as a store's other work does.
func BenchmarkLookup(b *testing.B) {
	s, other := newBenchShard(b), make([]byte, 128<<20)
	v := s.View()
	defer v.Close()
	for _, prefetch := range []bool{false, true} {
		b.Run(fmt.Sprint("prefetch=", prefetch), func(b *testing.B) {
			var took time.Duration
			keys := make([]*Digest, 64)
			for b.Loop() {
				copy(other, other[len(other)/2:])
				for i := range keys {
					keys[i] = new(DigestOf(s.keys[rand.IntN(len(s.keys))]))
				}
				timed(&took, func() {
					if prefetch {
						v.Prefetch(keys)
					}
					for _, key := range keys {
						v.Lookup(key)
					}
				})
			}
			b.ReportMetric(float64(took)/float64(b.N*len(keys)), "ns/key")
		})
	}
}

func BenchmarkRead(b *testing.B) {
	s := newBenchShard(b)
	s.run(b, hourMillis)
	for s.writer.head.samples/len(s.ids) != s.writer.head.capacity/2 {
		s.run(b, dataset.Interval)
	}
	v := s.View()
	defer v.Close()
	all := selected(v, 0, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total"))
	b.Run("value", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			v.Label("region")(all[i%len(all)])
		}
	})
	job := v.Label("job")(all[len(all)/2])
	for _, c := range [][2]string{
		{"job", `http_requests_total{job="` + job + `"}`},
		{"job+regexp", `http_requests_total{job="` + job + `",status=~"5.."}`},
		{"metric", `http_requests_total`},
		{"metric+regexp", `http_requests_total{status=~"5.."}`},
	} {
		ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(c[1])
		require.NoError(b, err)
		b.Run("select/"+c[0], func(b *testing.B) {
			ids := slices.Clone(all)
			for b.Loop() {
				ids = selected(v, 0, ms...)
			}
			b.ReportMetric(float64(len(ids)), "series")
		})
	}
	for _, window := range []time.Duration{time.Minute, 5 * time.Minute, 20 * time.Minute, time.Hour} {
		b.Run("last/"+window.String(), func(b *testing.B) {
			var r Reader
			r.Reset(v, s.now-window.Milliseconds(), s.now)
			for i := 0; b.Loop(); i++ {
				if err := r.Read(all[i%len(all)]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(r.Chunks)), "chunks")
		})
	}
}

// BenchmarkNewest finds the ends of one window for every series of a metric, as a rule or a cached panel
// needs. It empties the processor's caches first, as the work of other stores on the machine does.
func BenchmarkNewest(b *testing.B) {
	s := newHalfFullShard(b)
	v := s.View()
	defer v.Close()
	for _, c := range [][2]time.Duration{{5, 0}, {5, 3}, {5, 10}, {5, 20}, {10, 0}, {20, 5}} {
		width, ago := c[0]*time.Minute, c[1]*time.Minute
		b.Run(fmt.Sprintf("%v/%v_ago", width, ago), func(b *testing.B) {
			s.timeEnds(b, v, width, ago)
		})
	}
}

// BenchmarkBesideDeadSeries has one shard of a real store: a third of a million live series, and over a million
// more that had one label too many and ended hours ago, on the same day. A few live ones began among those.
func BenchmarkBesideDeadSeries(b *testing.B) {
	const live, dead = 333_000, 1_167_000
	dir := b.TempDir()
	builder, err := NewBuilder(dir)
	require.NoError(b, err)
	for i := range live + dead {
		ls, ts := labels.FromStrings("__name__", fmt.Sprint("m", i%2000), "job", fmt.Sprint(i/600), "instance", fmt.Sprint(i/40)), []int64{start + hourMillis, start + 6*hourMillis}
		if i >= live && i%10_000 != 0 {
			ls, ts = labels.FromStrings("__name__", "flood", "job", "flood", "request", fmt.Sprint(i)), ts[:1]
		}
		require.NoError(b, builder.Add(ls, ts, make([]float64, len(ts))))
	}
	require.NoError(b, builder.Finish(Checkpoint{}))
	v := openTest(b, dir, Options{}).View()
	defer v.Close()
	const mint, maxt = start + 5*hourMillis, start + 6*hourMillis
	flood, ignore := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "flood")}, func(string) error { return nil }
	ids := selected(v, 0, flood...)
	for _, c := range []struct {
		name string
		run  func() error
	}{
		{"names", func() error { return v.Search(nil, mint, maxt, nil).LabelNames(b.Context(), ignore) }},
		{"jobs", func() error { return v.Search(nil, mint, maxt, nil).LabelValues(b.Context(), "job", ignore) }},
		{"metrics", func() error { return v.Search(nil, mint, maxt, nil).LabelValues(b.Context(), "__name__", ignore) }},
		{"dead_values", func() error { return v.Search(nil, mint, maxt, nil).LabelValues(b.Context(), "request", ignore) }},
		{"dead_selector", func() error {
			return v.Search([][]*labels.Matcher{flood}, mint, maxt, nil).LabelNames(b.Context(), ignore)
		}},
		{"dead_selection", func() error { v.Within(nil, ids, mint, maxt); return nil }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, c.run())
			}
		})
	}
}

// BenchmarkPinned is BenchmarkNewest for the last five minutes, at pins of several ages.
func BenchmarkPinned(b *testing.B) {
	s := newHalfFullShard(b)
	for _, age := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second, 15 * time.Second} {
		b.Run(fmt.Sprint(age, "_old"), func(b *testing.B) {
			entries := int64(len(s.ids)) * age.Milliseconds() / dataset.Interval / benchEntrySamples
			s.timeEnds(b, pinned(b, s.DB, s.entries-uint64(entries)), 5*time.Minute, 0)
		})
	}
}

// newHalfFullShard has an hour of samples, and a head that is half way to its cut.
func newHalfFullShard(b *testing.B) *benchShard {
	s := newBenchShard(b)
	for s.run(b, hourMillis); s.writer.head.samples/len(s.ids) != s.writer.head.capacity/2; {
		s.run(b, dataset.Interval)
	}
	return s
}

// timeEnds finds the ends of one window of a metric's series, with the processor's caches emptied each time.
func (s *benchShard) timeEnds(b *testing.B, v *View, width, ago time.Duration) {
	other := make([]byte, 128<<20)
	all := selected(v, 0, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total"))
	var (
		r      Reader
		ends   chunk.Ends
		within []ID
		took   []time.Duration
	)
	maxt := s.now - ago.Milliseconds()
	mint := maxt - width.Milliseconds() + 1
	for b.Loop() {
		copy(other, other[len(other)/2:])
		began := time.Now()
		r.Reset(v, mint, maxt)
		within = v.Within(within[:0], all, mint, maxt)
		for ids := range slices.Chunk(within, 128) {
			ends.Reset(len(ids), steps.Grid{Start: maxt, Len: 1}, width.Milliseconds(), mint, chunk.NeedRising)
			require.NoError(b, r.Ends(ids, &ends))
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took) // on a shared machine, the slower runs measure the neighbours
	b.ReportMetric(float64(took[len(took)/10])/float64(len(within)), "ns/series")
	b.ReportMetric(float64(len(r.cursors)), "blocks")
}
