package ingest

import (
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestAParcelIsListedUntilItsSamplesAreStored(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		start := s.now()
		send := func(sender string, at int64, own ...string) (status int) {
			var series []prompb.TimeSeries
			for _, name := range append(own, "x") {
				series = append(series, reading{target: exporter + "/1", series: name, sender: sender, t: at * second, readAt: 1}.timeSeries(start))
			}
			for status = s.send(series); status == http.StatusServiceUnavailable; status = s.send(series) {
				s.wait(second)
			}
			return status
		}
		listed := func(node int) []uint64 {
			names, err := s.nodes[node].router.SetAside(t.Context())
			require.NoError(t, err)
			return names
		}
		for _, at := range []int64{-30, -15, 0} {
			require.Equal(t, http.StatusNoContent, send("a", at, "up"))
		}
		require.Empty(t, listed(0))
		require.Equal(t, http.StatusAccepted, send("c", 2, "own"))
		first := listed(0)
		require.NotEmpty(t, first)
		for names := listed(1); len(names) > 0; names = listed(1) {
			require.Subset(t, first, names)
			require.Less(t, s.now(), start+10*minute)
			s.wait(second)
		}
		require.Contains(t, s.stored(), "own@"+exporter+"/1")
	})
}
