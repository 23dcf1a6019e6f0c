package ingest

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// Such a list is not compiled when it is decoded.
func TestADeletionByAListOfValuesTakesSamplesThatAreSetAside(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]int64{"at all times": math.MinInt64, "in a range": 0} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newRealStage(t)
				s.scrapeWithOwn(s.now(), -minute, 0, "secret", "hidden", "kept")
				require.Len(t, s.stored(), 1)
				selector := []*labels.Matcher{
					labels.MustNewMatcher(labels.MatchRegexp, "series", "secret|hidden|kept"), labels.MustNewMatcher(labels.MatchNotRegexp, "series", "kept"),
				}
				var lookup wire.Encoder
				plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MinT: from, MaxT: math.MaxInt64}).Encode(&lookup)
				_, err := s.nodes[0].router.admin.DeleteSeries(t.Context(), lookup.B)
				require.NoError(t, err)
				s.wait(2 * minute)
				require.Len(t, s.stored()["kept@"+host], 5)
				require.Len(t, s.stored(), 2)
			})
		})
	}
}
