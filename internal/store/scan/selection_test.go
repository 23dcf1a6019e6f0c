package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const hour = 3_600_000

// A selectionShard has one metric.
type selectionShard struct {
	*testing.T
	db         *samples.DB
	selections *Selections
}

func newSelectionShard(t *testing.T) selectionShard {
	db, err := samples.Open(t.TempDir(), samples.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return selectionShard{t, db, NewSelections(1 << 30)}
}

// write gives a sample to the series with numbers from one up to another.
func (s selectionShard) write(from, to int, at int64) {
	for i := from; i < to; i++ {
		id, err := s.db.Create(samples.AppendKey(nil, labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))))
		if err == nil {
			_, err = s.db.Append(id, at, 1)
		}
		if err != nil {
			s.Fatal(err)
		}
	}
}

func (s selectionShard) flush() {
	s.db.Cut(samples.Checkpoint{})
	require.NoError(s, s.db.Flush())
}

func (s selectionShard) find(at int64) selection { return s.findBy(plan.Unhashed, at) }

func (s selectionShard) findBy(needed plan.Grouping, at int64) selection {
	v := s.db.View()
	defer v.Close()
	metric := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}
	found, err := s.selections.find(v, &reading{selector: newSelector(new(wire.Encoder), metric, needed, plan.Grouping{}), mint: at, maxt: at}, new(arena[int32]), nil)
	require.NoError(s, err)
	return found.selection
}

func TestSelectionsOutlastExpiry(t *testing.T) {
	s := newSelectionShard(t)
	const hours, each = 30 * 24, 5
	for h := range hours {
		s.write(h*each, (h+1)*each, int64(h)*hour)
	}
	kept := s.find(hours * hour)
	for h := range int64(24) {
		s.db.Expire((h+25)*hour, (h+1)*hour)
		require.Same(t, kept.selectionHead, s.find(hours*hour).selectionHead, "hour %d", h)
	}
	s.db.Expire(0, hours/2*hour)
	require.Len(t, s.find(hours*hour).ids, hours/2*each, "once many series are forgotten, the selection is made anew")
}

func TestAKeptSelectionGetsEveryNewSeriesHoweverSeldomItIsUsed(t *testing.T) {
	s, r := newSelectionShard(t), rand.New(rand.NewPCG(1, 2))
	own, others := 0, 0
	for range 200 {
		switch r.IntN(6) {
		case 0:
			s.flush()
		case 1, 2:
			s.write(own, own+1, hour)
			own++
		case 3, 4:
			for range 1 << r.IntN(13) {
				others++
				_, err := s.db.Create(samples.AppendKey(nil, labels.FromStrings("__name__", "other", "i", fmt.Sprint(others))))
				require.NoError(t, err)
			}
		default:
			require.Len(t, s.find(hour).ids, own)
		}
	}
}

func TestANewGroupingStartsFromAKeptSelectionAndMissesNothing(t *testing.T) {
	s, r := newSelectionShard(t), rand.New(rand.NewPCG(3, 4))
	var want []samples.ID
	for round := range 60 {
		for range r.IntN(3) {
			s.write(len(want), len(want)+1, hour)
			want = append(want, samples.ID(len(want)))
		}
		if r.IntN(4) == 0 {
			s.flush()
		}
		require.Equal(t, want, s.findBy(plan.Grouping{Names: []string{fmt.Sprint("l", round)}}, hour).ids)
	}

	older := s.db.View()
	defer older.Close()
	s.write(len(want), len(want)+5, hour)
	kept := s.find(hour)
	sel := newSelector(new(wire.Encoder), []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, plan.Grouping{}, plan.Grouping{})
	require.Same(t, kept.selectionHead, s.selections.alike(older, &sel).selectionHead)
	got, err := s.selections.matching(older, &sel, 0, nil)
	require.NoError(t, err)
	require.Equal(t, want, got, "a view gets no series that is newer than itself")
}

func TestANewGroupingDoesNotStartFromAFloodsStandIn(t *testing.T) {
	s := newSelectionShard(t)
	s.write(0, floodSeries, 0)
	s.flush()
	s.write(0, 10, hour)
	require.Len(t, s.find(hour).ids, 10)
	require.Equal(t, floodSeries, len(s.findBy(plan.Grouping{}, 0).ids))
}

func TestAFloodThatHasEndedIsNotSelected(t *testing.T) {
	s := newSelectionShard(t)
	s.write(0, floodSeries, 0)
	s.flush()
	s.write(0, 10, hour)
	require.Len(t, s.find(hour).ids, 10)
	s.write(5000, 5005, hour)
	require.Len(t, s.find(hour).ids, 15, "series that come back are found")

	all := s.find(0)
	require.Len(t, all.ids, floodSeries)
	require.Same(t, all.selectionHead, s.find(0).selectionHead, "a selection that is of use is kept")
}

func TestASeriesIsClassedOnceAWindowHasIt(t *testing.T) {
	s := newSelectionShard(t)
	const hours, each = 8, 2000
	for h := range hours {
		s.write(h*each, (h+1)*each, int64(h)*hour)
		s.flush()
	}
	const neighbours = 3 * 64 // A block that was merged has times only for each page of ids.
	require.InDelta(t, each, s.find(7*hour).classed, neighbours)
	require.InDelta(t, 2*each, s.find(hour).classed, neighbours)

	// One comes back, in the head and then in a block.
	s.write(5, 6, hour)
	for range 2 {
		scan := prepared(t, `sum by (i) (m / rate(m{i!="none"}[5m]))`, []Shard{{Samples: s.db, Selections: s.selections}})
		p := scan.parts[0]
		require.Equal(t, p.all.Selected[0].Units, p.all.Selected[1].Units)
		require.Equal(t, len(p.all.Selected[0].IDs), len(slices.Compact(p.all.Selected[0].Units)))
		for _, selected := range p.all.Selected {
			require.InDelta(t, each, len(selected.IDs), neighbours)
			require.True(t, slices.Contains(selected.IDs, 5))
			for i, id := range selected.IDs {
				require.Equal(t, p.view.Labels(id), selected.Labels[selected.Classes[i]])
			}
		}
		s.flush()
	}
}

func TestAScansShardsShareTheirFewClasses(t *testing.T) {
	for each, classes := range map[int]int{3: 5, 100: 300} {
		var shards []Shard
		for id := range 3 {
			s := newSelectionShard(t)
			s.write(id, id+each, hour)
			s.write(1000, 1010, 0) // these have ended
			shards = append(shards, Shard{ID: id, Samples: s.db, Selections: s.selections})
		}
		s := prepared(t, `sum by (i) (m)`, shards)
		require.Len(t, s.readings[0].classes, classes)
		for _, p := range s.parts {
			selected := p.all.Selected[0]
			require.Len(t, selected.IDs, each)
			for i, id := range selected.IDs {
				require.Equal(t, p.view.Labels(id), selected.Labels[selected.Classes[i]])
			}
		}
	}
}

// prepared returns the scan of an instant query at the end of the first hour.
func prepared(t *testing.T, text string, shards []Shard) *Scan {
	return preparedAt(t, text, hour, shards)
}

func preparedAt(t *testing.T, text string, at int64, shards []Shard) *Scan {
	p, err := plan.New(text, at, at, 0, plan.Options{})
	require.NoError(t, err)
	s := newScan(t.Context(), plan.NewFragment(p.Root.Program(p.Lookback), p.Grid, nil), shards, nil)
	t.Cleanup(s.close)
	_, err = s.prepare()
	require.NoError(t, err)
	return s
}

func TestTheCapOnCandidatesHoldsForAKeptSelection(t *testing.T) {
	s := newSelectionShard(t)
	p, err := plan.New(`sum(m)`, hour, hour, 0, plan.Options{})
	require.NoError(t, err)
	prepare := func(most int64) error {
		f := plan.NewFragment(p.Root.Program(p.Lookback), p.Grid, nil)
		f.Cap.Candidates = most
		scan := newScan(t.Context(), f, []Shard{{Samples: s.db, Selections: s.selections}}, nil)
		defer scan.close()
		_, err := scan.prepare()
		return err
	}
	s.write(0, 100, hour)
	s.flush()
	require.NoError(t, prepare(100))
	require.ErrorIs(t, prepare(99), budget.ErrOverQuota)
	s.write(100, 150, hour)
	s.flush()
	require.ErrorIs(t, prepare(149), budget.ErrOverQuota, "series that are newer than the selection count too")
	require.NoError(t, prepare(150))
}

func TestAnOptionalFragmentOverItsCapReadsNoLabels(t *testing.T) {
	s := newSelectionShard(t)
	s.write(0, 100, hour)
	s.flush()
	p, err := plan.New(`m`, hour, hour, 0, plan.Options{})
	require.NoError(t, err)
	for _, most := range []int64{99, 100} {
		f := plan.NewFragment(p.Root.Program(p.Lookback), p.Grid, nil)
		f.Cap = plan.Cap{Candidates: 1000, Series: most}
		answer, err := Answer(t.Context(), f, []Shard{{Samples: s.db, Selections: s.selections}}, nil, Inline)
		require.NoError(t, err)
		require.Equal(t, 100.0, answer.Price.Series)
		declined := most < 100
		require.Equal(t, declined, answer.Count != nil)
		require.Equal(t, declined, len(s.selections.records) == 0)
	}
}

func TestARuleIsPricedForAllItsShards(t *testing.T) {
	var shards []Shard
	for id, series := range []int{0, 5, 2} {
		s := newSelectionShard(t)
		for at := int64(hour); at > hour-60_000; at -= 100 {
			s.write(0, series, at)
		}
		shards = append(shards, Shard{ID: id, Samples: s.db, Selections: s.selections})
	}
	price := prepared(t, `sum(sum_over_time(m[1m]))`, shards).price
	require.Equal(t, 7.0, price.Series)
	require.InEpsilon(t, 7*600, price.Samples, 0.01)
}

// A series' span says nothing of its samples: these lived for days, and have two each.
func TestOneOldSampleDoesNotInflateAnEstimate(t *testing.T) {
	const series, end = 300, 6 * 24 * hour
	s := newSelectionShard(t)
	s.write(0, 3, 0)
	s.flush()
	s.write(0, series, end)
	v := s.db.View()
	defer v.Close()
	ids := s.find(end).ids
	require.InEpsilon(t, series, v.Volume(ids, 0, end).Samples, 0.2)
	require.InEpsilon(t, series, v.QuickVolume(ids, 0, end).Samples, 0.2)
}
