package cost

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/usage"
)

var promParser = parser.NewParser(parser.Options{EnableExperimentalFunctions: true, EnableBinopFillModifiers: true})

// Prometheus holds the series that the cases read in this process, in the server's
// chunks, for Prometheus's engine. There is no disk or HTTP, so a whole server costs more.
func Prometheus(fleet *dataset.Fleet, through int64, cases []Case) (Subject, error) {
	read, err := seriesRead(fleet, through, cases)
	if err != nil {
		return Subject{}, err
	}
	var (
		mu     sync.Mutex
		byName = map[string][]storage.Series{}
		group  errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range read {
		group.Go(func() error {
			metas, err := chunksOf(s, through)
			mu.Lock()
			defer mu.Unlock()
			byName[s.Name()] = append(byName[s.Name()], &storage.SeriesEntry{
				Lset: s.Labels(), SampleIteratorFn: func(old chunkenc.Iterator) chunkenc.Iterator { return iterate(old, metas) },
			})
			return err
		})
	}
	subject := Subject{Name: "Prometheus's engine", Meter: &usage.Meter{}, Close: func() {}}
	subject.Meter.Add("this program", usage.OfSelf())
	subject.Ask = func(ctx context.Context, q client.Query) (func() (*client.Answer, error), error) {
		return oracle.Execute(ctx, matching(byName), q)
	}
	return subject, group.Wait()
}

func seriesRead(fleet *dataset.Fleet, through int64, cases []Case) (read []dataset.Series, err error) {
	targets, seen := slices.Collect(fleet.Targets(math.MinInt64, through)), map[dataset.Series]bool{}
	for _, c := range cases {
		if c.Query.Lookup != "" {
			continue
		}
		expr, err := promParser.ParseExpr(c.Query.Text)
		if err != nil {
			return nil, err
		}
		for _, matchers := range parser.ExtractSelectors(expr) {
			for s := range fleet.SelectFrom(targets, through, matchers...) {
				if !seen[s] {
					read, seen[s] = append(read, s), true
				}
			}
		}
	}
	return read, nil
}

// matching stands in for an index, by trying each series of the metrics that match.
func matching(byName map[string][]storage.Series) oracle.Source {
	return func(_, _ int64, matchers []*labels.Matcher) (found []storage.Series) {
		for name, all := range byName {
			if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "__name__" && !m.Matches(name) }) {
				continue
			}
			for _, s := range all {
				if labels.Selector(matchers).Matches(s.Labels()) {
					found = append(found, s)
				}
			}
		}
		return found
	}
}

// chunkSamples is the length of the server's chunks, by default.
const chunkSamples = 120

// chunksOf returns a series' samples in Prometheus's chunks.
func chunksOf(s dataset.Series, through int64) (metas []chunks.Meta, err error) {
	var appender chunkenc.Appender
	// last returns the chunk that a sample at t goes into.
	last := func(t int64, empty func() chunkenc.Chunk) *chunks.Meta {
		if len(metas) == 0 || metas[len(metas)-1].Chunk.NumSamples() == chunkSamples {
			metas = append(metas, chunks.Meta{Chunk: empty(), MinTime: t})
			appender, _ = metas[len(metas)-1].Chunk.Appender() // that of an empty chunk cannot fail
		}
		return &metas[len(metas)-1]
	}
	if !s.Native() {
		ts, vs := s.Append(nil, nil, math.MinInt64, through)
		for i, t := range ts {
			last(t, func() chunkenc.Chunk { return chunkenc.NewXORChunk() }).MaxTime = t
			appender.Append(0, t, vs[i])
		}
		return compacted(metas), nil
	}
	ts, hs := s.Histograms(math.MinInt64, through)
	for i, t := range ts {
		meta := last(t, func() chunkenc.Chunk { return chunkenc.NewHistogramChunk() })
		// A reset or a stale marker starts another chunk, and a new bucket has this one encoded again.
		other, encodedAgain, next, err := appender.AppendHistogram(nil, 0, t, hs[i], false)
		switch appender = next; {
		case err != nil:
			return nil, err
		case other == nil:
			meta.MaxTime = t
		case encodedAgain:
			meta.Chunk, meta.MaxTime = other, t
		default:
			metas = append(metas, chunks.Meta{Chunk: other, MinTime: t, MaxTime: t})
		}
	}
	return compacted(metas), nil
}

func compacted(metas []chunks.Meta) []chunks.Meta {
	for _, m := range metas {
		m.Chunk.Compact()
	}
	return metas
}

// A chunkIterator reads one chunk after another, as a block's querier does.
type chunkIterator struct {
	chunkenc.Iterator
	rest []chunks.Meta
}

func iterate(old chunkenc.Iterator, metas []chunks.Meta) chunkenc.Iterator {
	it, ok := old.(*chunkIterator)
	if !ok {
		it = &chunkIterator{}
	}
	it.Iterator, it.rest = chunkenc.NewNopIterator(), metas
	return it
}

func (it *chunkIterator) open() bool {
	if len(it.rest) == 0 {
		return false
	}
	it.Iterator, it.rest = it.rest[0].Chunk.Iterator(it.Iterator), it.rest[1:]
	return true
}

func (it *chunkIterator) Next() chunkenc.ValueType {
	kind := it.Iterator.Next()
	for kind == chunkenc.ValNone && it.open() {
		kind = it.Iterator.Next()
	}
	return kind
}

// The alias keeps go vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *chunkIterator) Seek(t millis) chunkenc.ValueType {
	for len(it.rest) > 0 && it.rest[0].MinTime <= t {
		it.open()
	}
	kind := it.Iterator.Seek(t)
	for kind == chunkenc.ValNone && it.open() {
		kind = it.Iterator.Seek(t)
	}
	return kind
}
