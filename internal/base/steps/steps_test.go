package steps

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// smallGrids returns every grid of a few steps around the epoch.
func smallGrids() (all []Grid) {
	for start := int64(-7); start <= 7; start++ {
		all = append(all, Range(start, start, 0))
		for _, step := range []int64{1, 2, 3, 4, 6} {
			for n := 1; n <= 5; n++ {
				all = append(all, Grid{Start: start, Step: step, Len: n})
			}
		}
	}
	return all
}

func timesOf(g Grid, keep func(t int64) bool) (times []int64) {
	for i := range g.Len {
		if keep == nil || keep(g.At(i)) {
			times = append(times, g.At(i))
		}
	}
	return times
}

func TestBetweenAndBeforeCountSteps(t *testing.T) {
	bounds := []int64{math.MinInt64, -9, -4, -1, 0, 1, 2, 5, 12, 40, math.MaxInt64}
	for _, g := range smallGrids() {
		for _, first := range bounds {
			require.Len(t, timesOf(g, func(t int64) bool { return t < first }), g.Before(first), "%v before %d", g, first)
			for _, last := range bounds {
				want := timesOf(g, func(t int64) bool { return first <= t && t <= last })
				require.Equal(t, want, timesOf(g.Slice(g.Between(first, last)), nil), "%v in [%d, %d]", g, first, last)
			}
		}
	}
}

func TestWithinHasTheSharedStepsOfAGridAsFineOrCoarser(t *testing.T) {
	for _, have := range smallGrids() {
		for _, want := range smallGrids() {
			var shared []int64
			if want.Step == 0 || have.Step > 0 && want.Step%have.Step == 0 {
				shared = timesOf(want, func(t int64) bool { return slices.Contains(timesOf(have, nil), t) })
			}
			got := have.Within(want)
			require.True(t, slices.Equal(shared, timesOf(got, nil)), "%v within %v is %v", have, want, got)
			require.Equal(t, len(shared) == want.Len, got == want, "the cache tells a full hit by equality")
		}
	}
}

// tableOn returns an expression's value: what a step has depends on its time alone.
func tableOn(g Grid, seed uint64) *Table {
	draw := func(what int, t int64) int { return rand.New(rand.NewPCG(seed+uint64(what), uint64(t))).IntN(8) }
	table := &Table{Grid: g}
	for series := range 4 {
		row := Row{Labels: labels.FromStrings("series", fmt.Sprint(series)), Floats: Blank(g.Len)}
		for i := range g.Len {
			switch at := g.At(i); draw(series, at) {
			case 0:
				row.Floats[i] = float64(at)
			case 1:
				row.Floats[i] = math.NaN()
			case 2:
				if row.Histograms == nil {
					row.Histograms = make([]*histogram.FloatHistogram, g.Len)
				}
				row.Histograms[i] = &histogram.FloatHistogram{Sum: float64(at)}
			}
		}
		if !row.Empty() {
			table.Rows = append(table.Rows, row)
		}
	}
	for i := range g.Len {
		switch at := g.At(i); draw(4, at) {
		case 0:
			table.Annotations.Raise(Annotation{Text: "warning", Warning: true, Site: Site{1, 2}}, i, g.Len)
		case 1:
			table.Annotations.Raise(Annotation{Text: "repair", Repairs: []Repair{}}, i, g.Len).Repairs[i] = Repair{2, 0, at, at + 1, 3, 4, 5}
		}
	}
	return table
}

// describe lists all that a client could see of a table.
func describe(t *Table) []string {
	lines := []string{fmt.Sprint(t.Grid)}
	for _, r := range t.Rows {
		lines = append(lines, r.Labels.String())
		for i, v := range r.Floats {
			if r.Has(i) && IsAbsent(v) {
				lines = append(lines, fmt.Sprint(i, "histogram", r.Histograms[i].Sum))
			} else if r.Has(i) {
				lines = append(lines, fmt.Sprint(i, v))
			}
		}
	}
	var annos []string
	for _, n := range t.Annotations {
		annos = append(annos, fmt.Sprint(n))
	}
	return append(lines, slices.Sorted(slices.Values(annos))...)
}

func TestPickGivesWhatEvaluatingWould(t *testing.T) {
	have := Grid{Start: -6, Step: 2, Len: 12}
	for seed := range uint64(10) {
		table := tableOn(have, 10*seed)
		for _, g := range smallGrids() {
			if have.Within(g) == g {
				require.Equal(t, describe(tableOn(g, 10*seed)), describe(table.Pick(g)))
			}
		}
	}
}

func TestJoinGivesWhatEvaluatingWouldAndLeavesItsParts(t *testing.T) {
	g := Grid{Start: -6, Step: 2, Len: 12}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		from := 1 + random.IntN(5)
		to := from + 1 + random.IntN(5)
		grids := []Grid{g.Slice(0, from), g.Slice(from, to), g.Slice(to, g.Len)}
		random.Shuffle(len(grids), func(i, j int) { grids[i], grids[j] = grids[j], grids[i] })
		var parts []*Table
		for _, part := range grids {
			parts = append(parts, tableOn(part, 10*seed))
		}
		joined, err := Join(nil, g, parts...)
		require.NoError(t, err)
		require.Equal(t, describe(tableOn(g, 10*seed)), describe(joined))
		for _, part := range parts {
			require.Equal(t, describe(tableOn(part.Grid, 10*seed)), describe(part))
		}
	}
}

func TestJoinSpreadsACoarserPart(t *testing.T) {
	coarse := tableOn(Grid{Start: 2, Step: 4, Len: 5}, 0)
	joined, err := Join(nil, Grid{Start: 0, Step: 2, Len: 12}, coarse)
	require.NoError(t, err)
	require.Equal(t, describe(coarse), describe(joined.Pick(coarse.Grid)))
	between := joined.Pick(Grid{Start: 0, Step: 4, Len: 6})
	require.Empty(t, between.Rows)
	require.Empty(t, between.Annotations)
}

func TestATableSurvivesTheWireAndNoPrefixPassesForOne(t *testing.T) {
	for seed, g := range []Grid{{Start: 5, Len: 1}, {Start: -6, Step: 2, Len: 30}, {Step: 1}} {
		table := tableOn(g, uint64(seed))
		var e wire.Encoder
		table.Encode(&e)
		d := wire.NewDecoder(e.B)
		require.Equal(t, describe(table), describe(DecodeTable(d)))
		require.NoError(t, d.Finish())
		for n := range e.B {
			d := wire.NewDecoder(e.B[:n])
			DecodeTable(d)
			require.Error(t, d.Finish())
		}
	}
}

func TestAJoinIsReservedBeforeItIsMade(t *testing.T) {
	g := Grid{Step: 1, Len: 1000}
	var parts []*Table
	for i := range g.Len {
		parts = append(parts, &Table{Grid: g.Slice(i, i+1), Rows: []Row{{Labels: labels.FromStrings("pod", fmt.Sprint(i)), Floats: []float64{1}}}})
	}
	_, err := Join(budget.NewPool("node", 4<<20).Open(), g, parts...)
	require.ErrorContains(t, err, "raise --memory-limit")
	account := budget.NewPool("node", 16<<20).Open()
	whole, err := Join(account, g, parts...)
	require.NoError(t, err)
	require.InEpsilon(t, whole.Size(), account.Held(), 0.01)
}
