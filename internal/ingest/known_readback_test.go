package ingest

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownASenderReadsBackAHoleThatWasFilled(t *testing.T) {
	minutes := func(all ...int64) (points []promql.FPoint) {
		for _, minute := range all {
			points = append(points, promql.FPoint{T: minute * 60_000, F: 1})
		}
		return points
	}
	own := promql.Series{Metric: labels.FromStrings("__name__", "x", "prometheus", "k8s", "prometheus_replica", "a"), Floats: minutes(0, 1, 2, 30, 31, 32)}
	backfilled := promql.Series{Metric: labels.FromStrings("__name__", "x", "prometheus", "k8s"), Floats: minutes(15, 16, 17)}
	read := defaultHALabels.Rejoin([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "prometheus_replica", "a")}, promql.Matrix{own, backfilled})
	require.Len(t, read, 1)
	known.Bug(t, "XN6", func(t known.T) { require.Equal(t, minutes(0, 1, 2, 15, 16, 17, 30, 31, 32), read[0].Floats) })
}

// Prometheus names its external labels by equality, so a pattern is the user's own.
func TestKnownARemoteReadByAPatternOfSendersIsNotWidened(t *testing.T) {
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up"), labels.MustNewMatcher(labels.MatchRegexp, "prometheus_replica", ".+")}
	known.Bug(t, "XN7", func(t known.T) { require.Len(t, defaultHALabels.Selectors(selector), 1) })
}
