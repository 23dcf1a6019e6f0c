package samples

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// Until a purge, both halves of a split have every series in their files. The sizes are on both sides of each of Within's thresholds.
func TestNoReaderSeesAForgottenSeries(t *testing.T) {
	up := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}
	for _, series := range []int{10, 100, fewSpans, fewSpans + 1, 2*fewSpans - 100, 8 * fewSpans} {
		t.Run(fmt.Sprint(series), func(t *testing.T) {
			parent := openWithSeries(t, series)
			var all []ID
			for id := range ID(series) {
				_, err := parent.Append(id, 1000, 1)
				require.NoError(t, err)
				all = append(all, id)
			}
			for i, db := range []*DB{parent, halve(t, parent, 2)} {
				want := slices.DeleteFunc(slices.Clone(all), func(id ID) bool {
					return int(hashOf(labels.FromStrings("__name__", "up", "pod", fmt.Sprint(id)))>>63) != i
				})
				for _, cache := range []*index.Cache{nil, index.NewCache(1<<20, func() {})} {
					v := db.View()
					defer v.Close()
					v.UseCache(cache)
					require.Equal(t, want, v.Within(nil, all, 0, 2000))
					selected, err := v.SelectWithin(up, 0, 2000, nil)
					require.NoError(t, err)
					require.Equal(t, want, selected)
					candidates, err := v.Search(nil, 0, 2000, nil).Candidates(t.Context())
					require.NoError(t, err)
					require.Equal(t, want, candidates)
				}
			}
		})
	}
}

func TestExpiredSeriesLeaveNoWordsAndTheirNeighboursAreBorn(t *testing.T) {
	const near = pageIDs * pageIDs
	var s spans
	for id := range ID(2*near + 10) {
		s.create(id)
		s.include(id, int64(id))
	}
	s.include(5, 10*near)
	s.forget(func(_ ID, last int64) bool { return last < 3*near })
	require.Nil(t, s.living.word(near))
	require.Nil(t, s.living.word(2*near))
	s.create(2*near + 10)
	for id := range ID(3 * near) {
		_, _, alive := s.get(id)
		require.Equal(t, id == 5 || id == 2*near+10, alive, id)
		require.Equal(t, alive, s.alive(id), id)
	}
}
