package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

type someSeries struct{ tenant, job, metric string }

func (s someSeries) selection() *Selection {
	scope, _ := tenant.Parse(s.tenant, "")
	return Select(scope, [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", s.job), labels.MustNewMatcher(labels.MatchRegexp, "__name__", s.metric+"|none")}})
}

func backfillOf(stamp, at int64, series ...someSeries) Change {
	kinds := Gathering{Detail: Fine}
	for _, s := range series {
		kinds.Add(KindOf(s.tenant, s.job, s.metric))
	}
	return Change{MinT: at, MaxT: at, Stamp: stamp, Backfill: true, Kinds: kinds.Kinds()}
}

func TestAFullLogStillCoversEveryChangeAndSparesOtherTenants(t *testing.T) {
	const most, mostBytes = 64, 64 << 10
	random := rand.New(rand.NewPCG(1, 260))
	var log Named
	type write struct {
		someSeries
		stamp, at int64
	}
	var all []write
	for stamp := int64(1); len(all) < 50_000; stamp += random.Int64N(100) {
		series, at := make([]someSeries, 1<<random.IntN(10)), random.Int64N(1000)
		for i := range series {
			series[i] = someSeries{fmt.Sprint("t", random.IntN(3)), fmt.Sprint(random.IntN(1 << random.IntN(12))), fmt.Sprint(random.IntN(1 << random.IntN(12)))}
			all = append(all, write{series[i], stamp, at})
		}
		c := backfillOf(stamp, at, series...)
		c.Backfill = random.IntN(3) > 0
		log.Add(c)
		log.Trim(most, mostBytes)
		require.LessOrEqual(t, len(log.changes), most)
		require.LessOrEqual(t, log.bytes, mostBytes)
	}
	for i := 0; i < len(all); i += 7 {
		w, selection := all[i], all[i].selection()
		require.True(t, slices.ContainsFunc(log.Since(w.stamp), func(c Change) bool { return c.MinT <= w.at && w.at <= c.MaxT && selection.MayRead(c.Kinds) }), w)
	}
	for _, c := range log.changes {
		require.True(t, c.Kinds.Valid())
		require.False(t, someSeries{"another", "1", "1"}.selection().MayRead(c.Kinds))
	}
}

func TestAnImportOfDaysLeavesAnEarlierBackfillItsStamp(t *testing.T) {
	const hour, began = 3_600_000, 1000 * 3_600_000
	var log changeLog
	ours := someSeries{"t", "web", "m1"}
	log.add(backfillOf(began, 0, ours))
	for stamp := int64(began + 1); stamp < began+48*hour; stamp += 10_000 {
		log.add(backfillOf(stamp, stamp%hour, someSeries{"t", "import", fmt.Sprint("m", stamp%997)}))
		log.trim()
	}
	require.LessOrEqual(t, len(log.list()), maxNamed)
	for _, c := range log.list().Since(began + 1) {
		require.False(t, ours.selection().MayRead(c.Kinds))
	}
}

func TestMalformedKindsAreRefused(t *testing.T) {
	c := backfillOf(1, 1, someSeries{"t", "web", "m"})
	decoded, err := changesOf(Changes{c}.proto())
	require.NoError(t, err)
	require.Equal(t, []Change{c}, decoded)
	for whole := c.Kinds; len(c.Kinds) > 1; {
		c.Kinds = whole[:len(c.Kinds)-1]
		_, err := changesOf(Changes{c}.proto())
		require.Error(t, err)
	}
}
