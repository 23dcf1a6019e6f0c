package ingest

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// startWatchedCluster has a router that follows the feed.
func startWatchedCluster(t *testing.T) *cluster {
	c := startCluster(t)
	peers := c.Peers("query-0")
	w := feed.Watch("query-0", "", c.Layout, peers, time.Now)
	t.Cleanup(func() { w.Close(); peers.Close() })
	require.Eventually(t, w.Ready, time.Minute, 10*time.Millisecond)
	c.adjust = func(r *Router) {
		r.histories = w
		go r.pulse.run(r.ctx)
	}
	return c.withRouter()
}

func (c *cluster) deleteAll() {
	var e wire.Encoder
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MaxT: math.MaxInt64 / 2}).Encode(&e)
	series, err := c.router.DeleteSeries(c.t.Context(), e.B)
	require.NoError(c.t, err)
	require.Positive(c.t, series)
}

func TestAWriteFromBeforeADeletionDoesNotUndoIt(t *testing.T) {
	for _, how := range []string{"slow body", "slow backfill", "paused node", "sender has left"} {
		for name, rewritten := range map[string]bool{"gone": false, "written anew": true} {
			t.Run(how+"/"+name, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := startWatchedCluster(t)
					now, want := time.Now().UnixMilli(), map[string][]float64{}
					old := point("a", now, 1)
					message := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{old}})
					reply, done := httptest.NewRecorder(), make(chan struct{})
					serve := func(ctx context.Context, handler http.HandlerFunc, body io.Reader) {
						defer close(done)
						handler(reply, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body))
					}
					body, sender := io.Pipe()
					switch how {
					case "slow body":
						go serve(t.Context(), c.router.ServeWrite, body)
					case "slow backfill":
						go serve(t.Context(), c.router.ServeBackfill, body)
					}
					sent := time.Now()
					time.Sleep(time.Second)
					requireStatus(t, http.StatusNoContent, c.write(old))
					c.deleteAll()
					if rewritten {
						requireStatus(t, http.StatusNoContent, c.write(point("a", now+1, 2)))
						want["a"] = []float64{2}
					}
					switch how {
					case "paused node":
						c.router.pulse.mu.Lock()
						c.router.pulse.last = sent
						c.router.pulse.mu.Unlock()
						serve(t.Context(), c.router.ServeWrite, bytes.NewReader(message))
					case "sender has left":
						ctx, leave := context.WithCancel(t.Context())
						leave()
						serve(ctx, c.router.ServeWrite, bytes.NewReader(message))
					default:
						_, _ = sender.Write(message)
						sender.Close()
					}
					<-done
					requireStatus(t, http.StatusServiceUnavailable, reply)
					require.Contains(t, reply.Body.String(), errOvertaken.Error())
					c.requireStored(want)
					time.Sleep(stallDrain)
					requireStatus(t, http.StatusNoContent, c.write(point("a", now, 3)))
				})
			})
		}
	}
}
