package ingest

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

func TestADeletionTakesAllCopiesOfASeriesOrNone(t *testing.T) {
	testCopies(t, func(t *testing.T, c *cluster) {
		deleteBy := func(name, value string, through int64) error {
			var e wire.Encoder
			selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, value)}
			plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MaxT: through}).Encode(&e)
			_, err := c.router.admin.DeleteSeries(t.Context(), e.B)
			return err
		}
		requireStatus(t, http.StatusNoContent, c.write(sentBy("a", "m"), sentBy("a", "early")))
		between := time.Now().UnixMilli()
		time.Sleep(time.Minute)
		requireStatus(t, http.StatusNoContent, c.write(sentBy("b", "m"), sentBy("b", "late")))
		all := c.copies()

		for refusal, err := range map[string]error{
			`just a part of {__name__="m", cluster="east"}`: deleteBy("__name__", "m", between),
			"leave the replica label out":                   deleteBy("__replica__", "a", math.MaxInt64),
		} {
			require.ErrorContains(t, err, refusal)
			require.Equal(t, failure.BadData, failure.KindOf(err))
		}
		require.NoError(t, deleteBy(pairs.StoredLabel, ".+", math.MaxInt64))
		require.Equal(t, all, c.copies())

		require.NoError(t, deleteBy("__name__", "early|late", between))
		require.NoError(t, deleteBy("__name__", "m", math.MaxInt64))
		require.Equal(t, []string{`{__name__="late"}b`}, c.copies())
	})
}

// The standby's spelling showed nowhere, and would otherwise take the deleted series' place.
func TestAStandInGoesWithTheSeriesThatItStandsFor(t *testing.T) {
	for _, matcher := range []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "quantile", "1"), labels.MustNewMatcher(labels.MatchNotRegexp, "quantile", `1\.0|0\.5`),
	} {
		testCopies(t, func(t *testing.T, c *cluster) {
			requireStatus(t, http.StatusNoContent, c.write(sentBy("a", "m", "quantile", "1"), sentBy("a", "m", "quantile", "0.5"), sentBy("b", "m", "quantile", "1.0")))
			var lookup wire.Encoder
			selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"), matcher}
			plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MaxT: math.MaxInt64}).Encode(&lookup)
			_, err := c.router.Admin().DeleteSeries(t.Context(), lookup.B)
			require.NoError(t, err)
			require.Equal(t, []string{`{__name__="m", quantile="0.5"}a`}, c.copies())
		})
	}
}
