package ingest

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// No step of the deletion fails. One is only slow, as on a node that is cut off.
func TestADeletionThatWasHeldUpTakesNothingNewer(t *testing.T) {
	for name, c := range map[string]struct {
		write   func(s *realStage, start int64)
		refusal string
		kept    int
	}{
		"nothing": {write: func(*realStage, int64) {}},
		"a series": {func(s *realStage, start int64) {
			s.send([]prompb.TimeSeries{reading{target: host, series: "new", sender: "a", t: 15 * second, readAt: 1}.timeSeries(start)})
		}, "some of its series have begun since it was sent", 1},
		"samples that are set aside": {func(s *realStage, start int64) { s.scrapeWithOwn(start, 15*second, 60*second, "new") }, "may have been set aside since it was sent", 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := newRealStage(t)
				start := s.now() - minute
				s.scrapeWithOwn(start, -minute, 0)
				err := s.deleteSeries("new", math.MinInt64, math.MaxInt64, func() error {
					s.wait(writeTimeout.Milliseconds())
					c.write(s, start)
					return nil
				})
				if c.refusal == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, c.refusal)
				}
				s.wait(2 * minute)
				require.Len(t, s.stored()["new@"+host], c.kept)
			})
		})
	}
}
