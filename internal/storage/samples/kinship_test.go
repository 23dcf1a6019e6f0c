package samples

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

func viewOfCopies(tb testing.TB, copies int, draw func(i int) (labels.Labels, pairs.Source)) (*View, []ID) {
	db, err := Open(tb.TempDir(), Options{})
	require.NoError(tb, err)
	var ids []ID
	for i := range copies {
		shown, source := draw(i)
		id, err := db.Create(AppendKey(nil, labels.NewBuilder(shown).Set(pairs.StoredLabel, source.Value()).Labels()))
		require.NoError(tb, err)
		ids = append(ids, id)
	}
	v := db.View()
	tb.Cleanup(func() { v.Close(); db.Close() })
	return v, slices.Compact(slices.Sorted(slices.Values(ids)))
}

func TestAKinshipThatGrowsInPartsEqualsOneThatIsMadeAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(0, 0))
	sources := []pairs.Source{{}, {Group: 1, Sender: senderA}, {Group: 1, Sender: senderB}, {Group: 2, Sender: senderA}, {Group: 1, Sender: senderB, StandIn: true}}
	v, ids := viewOfCopies(t, 600, func(int) (labels.Labels, pairs.Source) {
		le := []string{"1", "1", "1", "1.0"}[random.IntN(4)]
		return labels.NewBuilder(numbered(random.IntN(250))).Set("le", le).Labels(), sources[[]int{0, 1, 1, 1, 2, 2, 2, 3, 4}[random.IntN(9)]]
	})
	type relations struct {
		family []ID
		pairs.Source
		isTwin   bool
		spelling uint32
	}
	describe := func(of Kinship) (all []relations) {
		k := of.open()
		for at, m := range k.members {
			one := relations{Source: k.source(&m), isTwin: m.isTwin, spelling: m.spelling}
			for other := range k.family(at) {
				one.family = append(one.family, k.ids[other])
			}
			slices.Sort(one.family)
			all = append(all, one)
		}
		return all
	}
	for range 20 {
		var grown Kinship
		var has []ID
		for from := 0; len(has) < len(ids); from = random.IntN(2) * len(has) {
			some := slices.DeleteFunc(slices.Clone(ids[from:]), func(ID) bool { return random.IntN(3) > 0 })
			has = slices.Compact(slices.Sorted(slices.Values(append(has, some...))))
			atOnce, err := Kinship(nil).With(v, has, nil)
			require.NoError(t, err)
			grown, err = grown.With(v, some, nil)
			require.NoError(t, err)
			require.Equal(t, describe(atOnce), describe(grown))
		}
		require.True(t, slices.ContainsFunc(describe(grown), func(r relations) bool { return r.isTwin }))
	}
}

// Where targets come and go, most queries of a whole fleet find a few series that its kinship lacks.
func BenchmarkKinshipGrows(b *testing.B) {
	const copies, added = 100_000, 10
	v, ids := viewOfCopies(b, copies, func(i int) (labels.Labels, pairs.Source) {
		return numbered(i/100*50 + i%50), pairs.Source{Group: 1, Sender: []pairs.Sender{senderA, senderB}[i/50%2]}
	})
	kept, err := Kinship(nil).With(v, ids[:copies-added], nil)
	for b.Loop() && err == nil {
		_, err = kept.With(v, ids, nil)
	}
	require.NoError(b, err)
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*copies), "ns/copy")
}
