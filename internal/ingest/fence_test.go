package ingest

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func (c *cluster) watch(name string) *feed.Watcher {
	peers := c.Peers(name)
	w := feed.Watch(name, "", c.Layout, peers, time.Now)
	c.t.Cleanup(func() { w.Close(); peers.Close() })
	require.Eventually(c.t, w.Ready, time.Minute, 10*time.Millisecond)
	return w
}

// startWatchedCluster has a router that follows the feed.
func startWatchedCluster(t *testing.T) *cluster { return startCluster(t).watched() }

// watched returns the same stores behind a router that hears of deletions.
func (c *cluster) watched() *cluster {
	w := c.watch("query-0")
	c.adjust = func(r *Router) {
		r.leaders.Histories = w
		go r.pulse.run(r.ctx)
	}
	return c.withRouter()
}

func (c *cluster) deleteAll() {
	var e wire.Encoder
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MaxT: math.MaxInt64 / 2}).Encode(&e)
	series, err := c.router.admin.DeleteSeries(c.t.Context(), e.B)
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
					resends := testutil.ToFloat64(c.router.metrics.labelResends)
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
					require.Equal(t, resends, testutil.ToFloat64(c.router.metrics.labelResends), "the labels have gone into the log again")
					time.Sleep(stallDrain)
					requireStatus(t, http.StatusNoContent, c.backfill(point("a", now, 3)))
				})
			})
		}
	}
}

func TestADeletionFailsNoWriteOfOtherSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startWatchedCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(point("a", now, 1)))
		body, sender := io.Pipe()
		go func() {
			defer sender.Close()
			time.Sleep(2 * heldAfter)
			c.deleteAll()
			_, _ = sender.Write(compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{point("b", now, 2)}}))
		}()
		reply := httptest.NewRecorder()
		c.router.ServeWrite(reply, httptest.NewRequest(http.MethodPost, "/", body))
		requireStatus(t, http.StatusNoContent, reply)
		c.requireStored(map[string][]float64{"b": {2}})
	})
}

func TestAnOldWriteStoresNothingThatALimitHasRefusedSince(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startWatchedCluster(t), time.Now().UnixMilli()
		w := c.watch("query-1")
		limit := func(series int64) {
			_, err := c.router.admin.ChangeSettings(t.Context(), w, admin.SettingsChange{Values: settings.Values{"max-series": series}})
			require.NoError(t, err)
		}
		limit(1)
		var series []prompb.TimeSeries
		for _, instance := range "abcdefghij" {
			series = append(series, point(string(instance), now, 1))
		}
		body, sender := io.Pipe()
		reply, done := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(done)
			c.router.ServeWrite(reply, httptest.NewRequest(http.MethodPost, "/", body))
		}()
		time.Sleep(heldAfter)
		requireStatus(t, http.StatusBadRequest, c.write(series...))
		limit(100)
		for _, instance := range "klmnopqrst" {
			requireStatus(t, http.StatusNoContent, c.write(point(string(instance), now, 1)))
		}
		_, _ = sender.Write(compress(&prompb.WriteRequest{Timeseries: series}))
		sender.Close()
		<-done
		requireStatus(t, http.StatusServiceUnavailable, reply)
		requireStatus(t, http.StatusNoContent, c.write(series...))
	})
}

// The helper has not stood still, and does not hear that the other node has given up.
func TestAHandOffThatTheNetworkHasHeldUndoesNoDeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var server *transport.Server
		p := startPair(t, func(c *Config) { server = c.Server })
		p.helper.router.leaders.Histories = p.helper.watch("query-1")
		go p.helper.router.pulse.run(p.helper.router.ctx)
		var held atomic.Pointer[[]byte]
		server.Handle(methodHandOff, func(ctx context.Context, call []byte) ([]byte, error) {
			held.Store(new(bytes.Clone(call)))
			return p.helper.router.handoff.serve(ctx, call)
		})
		p.strain(t)
		p.slow.deleteAll()
		time.Sleep(time.Minute)
		requireStatus(t, http.StatusNoContent, p.helper.write(point("a", time.Now().UnixMilli(), 1)))

		_, err := p.helper.router.handoff.serve(t.Context(), *held.Load())
		require.ErrorContains(t, err, errOvertaken.Error())
		p.slow.requireStored(map[string][]float64{"a": {1}})
	})
}

// The proxy's request has the same bytes, at the same time, as that of a sender who writes the series again.
func TestAWriteThatAProxyHasHeldUndoesNoDeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startWatchedCluster(t), time.Now().UnixMilli()
		held := point("a", now, 1)
		requireStatus(t, http.StatusNoContent, c.write(held))
		c.deleteAll()
		time.Sleep(time.Second)
		reply := c.write(held, point("b", now, 2))
		requireStatus(t, http.StatusBadRequest, reply)
		require.Contains(t, reply.Body.String(), "deleted series")
		c.requireStored(map[string][]float64{"b": {2}})

		requireStatus(t, http.StatusNoContent, c.write(point("a", now+1, 3)))
		requireStatus(t, http.StatusBadRequest, c.write(held))
		c.requireStored(map[string][]float64{"a": {3}, "b": {2}})
		requireStatus(t, http.StatusNoContent, c.backfill(held))
		c.requireStored(map[string][]float64{"a": {1, 3}, "b": {2}})
	})
}

func TestARuleGoesOnOverTimesThatWereDeleted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startWatchedCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(point("a", now, 1)))
		c.deleteAll()
		time.Sleep(stallDrain)
		for _, at := range []int64{now, now + 1} {
			result, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{point("a", at, float64(at-now))}}).Marshal()
			require.NoError(t, err)
			conflict, err := c.router.Record(tenant.Scope{}, result, time.Now())
			require.NoError(t, err)
			require.False(t, conflict)
		}
		c.requireStored(map[string][]float64{"a": {1}})
	})
}

func TestARulesResultFromBeforeADeletionDoesNotUndoIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startWatchedCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(point("a", now-1, 1)))
		result, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{point("a", now, 1)}}).Marshal()
		require.NoError(t, err)
		began := time.Now()
		c.deleteAll()
		time.Sleep(stallDrain)
		_, err = c.router.Record(tenant.Scope{}, result, began)
		require.ErrorContains(t, err, errOvertaken.Error())
		_, err = c.router.Record(tenant.Scope{}, result, time.Now())
		require.NoError(t, err)
	})
}

type heldSeal struct {
	noSeal
	held bool
}

func (s *heldSeal) TurnedAway() { s.held = true }

func TestAnOvertakenWriteHoldsNoSeal(t *testing.T) {
	for cause, holds := range map[error]bool{errOvertaken: false, errUnread: true} {
		seal := new(heldSeal)
		(&Router{seal: seal}).tellSeal(http.StatusServiceUnavailable, cause)
		require.Equal(t, holds, seal.held, cause)
	}
}
