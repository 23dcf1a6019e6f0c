package samples

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// churned holds waves of series, of which each has samples in one hour only. Some of every wave live on.
type churned struct {
	*DB
	labels []labels.Labels
	hours  [][]int64 // by id
}

func newChurned(t testing.TB, waves ...int) *churned {
	c, rng := &churned{DB: openTest(t, t.TempDir(), Options{})}, rand.New(rand.NewPCG(1, 1))
	var survivors []ID
	write := func(id ID, hour int64) {
		c.hours[id] = append(c.hours[id], hour)
		if _, err := c.Append(id, start+hour*hourMillis, 1); err != nil {
			t.Fatal(err)
		}
	}
	for hour, n := range waves {
		for _, id := range survivors {
			write(id, int64(hour))
		}
		for range n {
			ls := labels.FromStrings("__name__", fmt.Sprint("m", rng.IntN(3)), "job", fmt.Sprint(hour, "-", rng.IntN(4)),
				"serial", fmt.Sprint(len(c.labels)), fmt.Sprint("only", rng.IntN(2), hour), "x")
			id, err := c.Create(AppendKey(nil, ls))
			if err != nil {
				t.Fatal(err)
			}
			c.labels, c.hours = append(c.labels, ls), append(c.hours, nil)
			if write(id, int64(hour)); rng.IntN(n) < 2 {
				survivors = append(survivors, id)
			}
		}
		if hour+1 < len(waves) { // the last wave stays in the head
			checkpoint(t, c.DB, hour)
		}
	}
	return c
}

func TestAMetricsSeriesLieSideBySide(t *testing.T) {
	c := newChurned(t, 3000, 100, 3000, 100, 0, 0) // a series takes its place in the head once a segment has it
	l := c.layout.Load()
	require.Greater(t, len(l.segments), 1)
	requireByMetric := func(place func(ID) int) {
		var ids []ID
		for id := range c.labels {
			if place(ID(id)) >= 0 {
				ids = append(ids, ID(id))
			}
		}
		slices.SortFunc(ids, func(a, b ID) int { return place(a) - place(b) })
		require.Greater(t, len(ids), 3)
		require.True(t, slices.IsSortedFunc(ids, func(a, b ID) int {
			return cmp.Or(cmp.Compare(c.labels[a].Get("__name__"), c.labels[b].Get("__name__")), cmp.Compare(a, b))
		}))
	}
	for _, b := range l.blocks {
		requireByMetric(func(id ID) int { return b.read(new(mapped.Lease)).find(id, new(finger)) })
	}
	requireByMetric(func(id ID) int {
		if p := c.writer.head.table.page(id); p != nil {
			return int(p.slots[id%pageIDs]) - 1
		}
		return -1
	})
}

func TestAFingerFindsWhatAWalkThroughTheEntriesDoes(t *testing.T) {
	c, rng := newChurned(t, 700, 50, 900, 300, 2000, 40), rand.New(rand.NewPCG(1, 1))
	for _, each := range c.layout.Load().blocks {
		b, firsts := each.read(new(mapped.Lease)), map[ID]int{}
		for at := b.ids.Len() - 1; at >= 0; at-- {
			firsts[b.ids.At(at)] = at + 1
		}
		var f finger
		var id ID
		for range 20_000 {
			id = (id + ID(rng.IntN(pick(rng, 2, 2, 100, 100, 5000)))) % ID(len(c.labels)+200)
			require.Equal(t, firsts[id]-1, b.find(id, &f))
		}
	}
}

// The waves are large enough for every way of stepping over the series outside a window.
func TestSearchAmongDeadSeries(t *testing.T) {
	waves := []int{12_000, 50, 6000, 300, 40}
	c := newChurned(t, waves...)
	v := c.View()
	defer v.Close()
	matcher := labels.MustNewMatcher
	for hour := range int64(len(waves) + 1) {
		mint, maxt := start+hour*hourMillis-1, start+hour*hourMillis+1
		for _, ms := range [][]*labels.Matcher{
			nil,
			{matcher(labels.MatchEqual, "__name__", "m1")},
			{matcher(labels.MatchRegexp, "__name__", "m1|m2"), matcher(labels.MatchNotEqual, "job", "0-1")},
			{matcher(labels.MatchRegexp, "serial", ".*7")},
		} {
			var want []ID
			found := map[string][]string{}
			for id, ls := range c.labels {
				if slices.Contains(c.hours[id], hour) && !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(ls.Get(m.Name)) }) {
					want = append(want, ID(id))
					ls.Range(func(l labels.Label) {
						found[""], found[l.Name] = append(found[""], l.Name), append(found[l.Name], l.Value)
					})
				}
			}
			within := v.Within(nil, selected(v, 0, ms...), mint, maxt)
			require.Less(t, len(within), len(want)+1000, "hour %d, %v: only series that share a page with a live one may be left in", hour, ms)
			require.True(t, slices.Equal(want, slices.DeleteFunc(within, func(id ID) bool { return !slices.Contains(c.hours[id], hour) })), "hour %d, %v", hour, ms)
			for _, name := range []string{"", "job", "serial", "only10"} {
				search := v.Search([][]*labels.Matcher{ms}[:min(len(ms), 1)], mint, maxt, nil)
				var got []string
				add := func(s string) error { got = append(got, s); return nil }
				if name == "" {
					require.NoError(t, search.LabelNames(t.Context(), add))
				} else {
					require.NoError(t, search.LabelValues(t.Context(), name, add))
				}
				slices.Sort(got)
				require.Equal(t, slices.Compact(slices.Sorted(slices.Values(found[name]))), slices.Compact(got), "hour %d, %v, label %q", hour, ms, name)
				require.Less(t, search.seen, 10*len(want)+2000, "hour %d, %v, label %q: series looked at", hour, ms, name)
			}
		}
	}
}
