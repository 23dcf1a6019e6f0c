package samples

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// The lab's figures are only worth something if its seeded files are those of a live store.
func TestBuilderLeavesTheFilesThatTheWritePathWould(t *testing.T) {
	t.Parallel()
	const (
		flushes, perFlush = 58, 6 // two days and ten hours
		gap               = hourMillis / perFlush
	)
	type series struct {
		ts []int64
		vs []float64
		hs []*histogram.Histogram
	}
	var (
		all  []*series
		plan []Flush
	)
	live := openTest(t, t.TempDir(), Options{})
	live.quietFlushes = typicalQuietFlushes
	for n := range int64(flushes) {
		// Half an hour off, so that some flushes span two days.
		f := Flush{MinT: start + n*hourMillis + hourMillis/2, NewSeries: int(n % 3)}
		if f.MaxT = f.MinT + hourMillis - 1; n == 0 {
			f.NewSeries = 300
		}
		for range f.NewSeries {
			_, err := live.Create(AppendKey(nil, numbered(len(all))))
			require.NoError(t, err)
			all = append(all, new(series))
		}
		for at := f.MinT; at <= f.MaxT; at += gap {
			for id, s := range all {
				v := float64(len(s.ts) * id)
				if len(s.ts)%50 == 49 {
					v = math.Float64frombits(promvalue.StaleNaN)
				}
				var err error
				if s.ts = append(s.ts, at); id%100 == 1 {
					h := tsdbutil.GenerateTestHistogram(int64(len(s.ts)))
					h.Sum, s.hs = v, append(s.hs, h)
					_, err = live.AppendHistogram(ID(id), at, h.ToFloat(nil))
				} else {
					s.vs = append(s.vs, v)
					_, err = live.Append(ID(id), at, v)
				}
				if f.Samples++; err != nil {
					t.Fatal(err)
				}
			}
		}
		checkpoint(t, live, 0)
		f.Series = len(all)
		plan = append(plan, f)
	}

	dir := filepath.Join(t.TempDir(), "built")
	b, err := NewBuilder(dir, plan...)
	require.NoError(t, err)
	for id, s := range all {
		if s.hs != nil {
			require.NoError(t, b.AddHistograms(numbered(id), s.ts, s.hs))
		} else {
			require.NoError(t, b.Add(numbered(id), s.ts, s.vs))
		}
	}
	require.NoError(t, b.Finish(Checkpoint{}))

	want, got := live.layout.Load(), openTest(t, dir, Options{}).layout.Load()
	require.Greater(t, len(want.blocks), 4, "the last days should have several blocks")
	require.Greater(t, len(want.segments), 1)
	require.Len(t, got.blocks, len(want.blocks))
	require.NotEmpty(t, want.cells)
	require.Len(t, got.cells, len(want.cells))
	require.Len(t, got.segments, len(want.segments))
	for i, f := range want.files() {
		built, kind := got.files()[i], filepath.Ext(f.Path())
		require.Equal(t, f.Size(), built.Size())
		require.NoError(t, built.Verify())
		for section := range sectionsOf[kind] {
			if kind == blockSuffix && section == 9 || kind == cellsSuffix && section >= cellSources { // names, and checksums, which depend on the file's
				continue
			}
			if kind == indexSuffix && section == 10 { // and so do digests: see below
				continue
			}
			require.True(t, string(f.Section(section)) == string(built.Section(section)), "section %d of file %d, %s, differs", section, i, kind)
		}
	}
	for i, f := range want.segments { // a merge proves each digest, and binds it to the new name
		path := filepath.Join(t.TempDir(), filepath.Base(f.Path()))
		_, err := index.Merge(path, got.segments[i:i+1], nil, 0, func(ID) bool { return true })
		require.NoError(t, err)
		renamed, err := index.OpenSegment(path)
		require.NoError(t, err)
		require.True(t, string(f.Section(10)) == string(renamed.Section(10)), "the digests of segment %d differ", i)
		renamed.Release()
	}
}
