package samples

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// Series begin, end and come back while the same few look-ups are repeated, so groups are used long after they were made.
func TestExamplesFindWhatAllCandidatesHave(t *testing.T) {
	random, db, cache := rand.New(rand.NewPCG(1, 2)), openWithSeries(t, 0), index.NewCache(1<<20, func() {})
	selectors := [][]*labels.Matcher{
		{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "requests")},
		{labels.MustNewMatcher(labels.MatchRegexp, "job", "[1-4].*")},
		{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "up"), labels.MustNewMatcher(labels.MatchNotEqual, "job", "3")},
	}
	lookUp := func(cache *index.Cache, name string, selectors [][]*labels.Matcher, mint, maxt int64) (found []string, seen int) {
		v := db.View()
		defer v.Close()
		v.UseCache(cache)
		search, add := v.Search(selectors, mint, maxt, nil), func(s string) error { found = append(found, s); return nil }
		if name == "" {
			require.NoError(t, search.LabelNames(t.Context(), add))
		} else {
			require.NoError(t, search.LabelValues(t.Context(), name, add))
		}
		return slices.Compact(slices.Sorted(slices.Values(found))), search.seen
	}
	var ids []ID
	var seenWith, seenWithout int
	for round := range int64(12) {
		for range 400 {
			metric := pick(random, "requests", "requests", "up", RuleState)
			series := labels.FromStrings(nameLabel, metric, "job", fmt.Sprint(random.Int64N(5)+round), "pod", fmt.Sprint(len(ids)), fmt.Sprint("only_", metric, random.Int64N(2)+round), "1")
			id, err := db.Create(AppendKey(nil, series))
			require.NoError(t, err)
			ids = append(ids, id)
		}
		for _, id := range append(slices.Clone(ids[len(ids)-400:]), pick(random, ids...), pick(random, ids...)) {
			_, err := db.Append(id, round*hourMillis+int64(id), 1)
			require.NoError(t, err)
		}
		if round%3 != 2 {
			db.Cut(Checkpoint{Applied: uint64(round + 1)})
			require.NoError(t, db.Flush())
		}
		for range 100 {
			name, some := pick(random, "", "job", "job", nameLabel, "only_up3"), selectors[random.IntN(3):]
			mint := random.Int64N(round+1)*hourMillis + pick(random, 0, random.Int64N(5000))
			maxt := mint + pick[int64](random, 3, 200, hourMillis, 5*hourMillis)
			want, without := lookUp(nil, name, some, mint, maxt)
			got, with := lookUp(cache, name, some, mint, maxt)
			require.Equal(t, want, got, "%q of %v in [%d, %d]", name, some, mint, maxt)
			if maxt-mint >= hourMillis {
				seenWith, seenWithout = seenWith+with, seenWithout+without
			}
		}
	}
	require.Less(t, 2*seenWith, seenWithout, "series looked at")
}
