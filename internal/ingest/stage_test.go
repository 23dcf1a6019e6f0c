package ingest

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A realStage is three real stores behind two query nodes, which take requests in turn.
type realStage struct {
	*cluster
	nodes    [2]*cluster
	requests int
	shown    tenant.Scope
}

func newRealStage(t *testing.T) *realStage {
	c := startCluster(t)
	requireStatus(t, http.StatusNoContent, c.write(spread(time.Now().UnixMilli(), 1, nil)...)) // A shard has settings from its first entry on.
	s := &realStage{cluster: c}
	s.setLateWindow(2 * time.Hour)
	s.nodes = [2]*cluster{c.withRouter(), c.withRouter()}
	return s
}

func (s *realStage) setLateWindow(window time.Duration) {
	changed := s.leaderOf(0).Shard(0).Settings()
	changed.Version, changed.LateWindow = changed.Version+2, window
	for id := range s.Layout.Shards {
		_, err := s.leaderOf(id).Shard(id).ProposeSettings(s.t.Context(), changed)
		require.NoError(s.t, err)
	}
}

func (s *realStage) now() int64        { return time.Now().UnixMilli() }
func (s *realStage) wait(millis int64) { time.Sleep(time.Duration(millis) * time.Millisecond) }

func (s *realStage) send(series []prompb.TimeSeries) int {
	s.requests++
	return s.nodes[s.requests%len(s.nodes)].write(series...).Code
}

func (s *realStage) stored() map[string]history {
	all := map[string]history{}
	for shard := range s.Layout.Shards {
		view := s.leaderOf(shard).Shard(shard).Samples().View()
		defer view.Close()
		view.ShowTo(s.shown)
		ids, err := view.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "job", "")}, 0, nil)
		require.NoError(s.t, err)
		for _, id := range ids {
			series := view.Series(id, math.MinInt64, math.MaxInt64)
			name := nameOf(series.Labels())
			for it := series.Iterator(nil); it.Next() != chunkenc.ValNone; {
				at, f := it.At()
				all[name] = append(all[name], timedValue{at, f})
			}
		}
	}
	return all
}
