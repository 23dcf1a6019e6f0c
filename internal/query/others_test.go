package query

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var othersSeeds = flag.Uint64("others.seeds", 2, "how many seeds to change other panels' series with")

// byHeader takes a sender's tenant from its header, and has no limits. The heir's series have no tenant's label.
type byHeader struct{ ingest.Tenants }

func scopeOf(names string) tenant.Scope {
	scope, _ := tenant.Parse(names, "heir")
	return scope
}

func (byHeader) SenderOf(r *http.Request) (tenant.Scope, error) {
	return scopeOf(r.Header.Get(tenant.Header)), nil
}

func (byHeader) OwnerOf(stored string) (tenant.Scope, error) {
	if stored == "" {
		stored = "heir"
	}
	return scopeOf(stored), nil
}

func (byHeader) AdmitSamples(tenant.Scope, int, ...ingest.Copies) (time.Duration, error) {
	return 0, nil
}
func (byHeader) RefundSamples(tenant.Scope, int, ...ingest.Copies) {}
func (byHeader) NoteDropped(tenant.Scope, int)                     {}
func (byHeader) NearsRate(tenant.Scope) bool                       { return false }
func (byHeader) LimitsSeries(tenant.Scope) bool                    { return false }

// A bystander is a query node that takes no writes. It can be restarted, and cut off.
type bystander struct {
	*Node
	cluster *storetest.Cluster
	dir     string
	stop    func()

	mu    sync.Mutex
	isCut bool
	conns []net.Conn
}

func (b *bystander) start(t *testing.T) {
	peers := b.cluster.Peers("query-1")
	dial := peers.Dial
	peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		b.mu.Lock()
		defer b.mu.Unlock()
		if err == nil && b.isCut {
			return nil, errors.Join(errors.New("cut off"), conn.Close())
		} else if err == nil {
			b.conns = append(b.conns, conn)
		}
		return conn, err
	}
	n := New(Config{Name: "query-1", Topology: b.cluster.Layout, Peers: peers, Server: transport.NewServer(b.cluster.Identity("query-1")), CacheBytes: 1 << 26, Now: time.Now})
	running, cancel := context.WithCancel(context.Background())
	var persisting sync.WaitGroup
	persisting.Go(func() { n.PersistCache(running, b.dir, "build", slog.New(slog.DiscardHandler)) })
	b.Node, b.stop = n, sync.OnceFunc(func() {
		cancel()
		persisting.Wait()
		n.Close()
		peers.Close()
	})
	t.Cleanup(b.stop)
	require.Eventually(t, n.Ready, time.Minute, 100*time.Millisecond)
}

func (b *bystander) cut(is bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.conns {
		if is {
			_ = conn.Close()
		}
	}
	b.isCut = is
}

// A subject is some series. In a panel, an empty job or metric stands for any, and a job may be a list.
type subject struct{ tenant, job, metric string }

func (s subject) selector() string {
	return fmt.Sprintf(`{__name__=~%q,job=~%q}`, map[bool]string{true: ".+", false: s.metric}[s.metric == ""], map[bool]string{true: ".+", false: s.job}[s.job == ""])
}

func (s subject) reads(series subject) bool {
	among := func(list, value string) bool {
		return list == "" || labels.MustNewMatcher(labels.MatchRegexp, "", list).Matches(value)
	}
	return among(s.tenant, series.tenant) && among(s.job, series.job) && among(s.metric, series.metric)
}

func TestAChangeExpiresOnlyThePanelsThatCouldReadIt(t *testing.T) {
	for seed := range *othersSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { changeOthers(t, seed) })
		})
	}
}

func changeOthers(t *testing.T, seed uint64) {
	c, random := storetest.Start(t), rand.New(rand.NewPCG(seed, 260))
	c.Distant.Store(true)
	writer := startSplitNode(t, c)
	peers := c.Peers("query-0")
	haLabels, err := ingest.ParseHALabels(ingest.DefaultReplicaLabels, ingest.DefaultClusterLabels)
	require.NoError(t, err)
	router := ingest.New(ingest.Config{
		Splits: writer.Node, Settings: writer.Settings, Holders: writer.Holders, Histories: writer.Node, Tenants: byHeader{}, Peers: peers,
		HA: haLabels, Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() { router.Close(); peers.Close() })
	reader := &bystander{cluster: c, dir: t.TempDir()}
	reader.start(t)

	const step, length = 5 * time.Minute, 60
	end := time.Now().Add(-20 * time.Minute).Truncate(step)
	serial := 0
	// With an odd seed, late samples come from HA pairs.
	send := func(s subject, backfill bool, times ...time.Time) {
		serial++
		series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: s.metric}, {Name: "i", Value: fmt.Sprint(random.IntN(3))}, {Name: "job", Value: s.job}}}
		serve := router.ServeBackfill
		if !backfill {
			serve = router.ServeWrite
		}
		if !backfill && seed%2 == 1 {
			series.Labels = append(series.Labels, prompb.Label{Name: "prometheus", Value: "pair"}, prompb.Label{Name: "prometheus_replica", Value: fmt.Sprint(random.IntN(2))})
		}
		for _, at := range times {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: at.UnixMilli() - int64(serial), Value: float64(serial)})
		}
		message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
		require.NoError(t, err)
		request, reply := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(snappy.Encode(nil, message))), httptest.NewRecorder()
		request.Header.Set(tenant.Header, s.tenant)
		serve(reply, request)
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
	}
	fill := func(s subject) {
		send(s, true, end.Add(-length*step), end.Add(-time.Duration(30+random.IntN(length-30))*step), end.Add(-25*step))
	}
	var all []subject
	for i := range 8 {
		all = append(all, subject{[]string{"heir", "other"}[i/4], []string{"web", "batch"}[i/2%2], []string{"m", "n"}[i%2]})
		fill(all[i])
	}
	panels := append(slices.Clone(all), subject{"heir", "", "m"}, subject{"other", "web", ""}, subject{"heir|other", "batch|idle", "n"}, subject{"third", "", ""})

	for _, still := range []subject{{"heir", "still", "m"}, {"heir", "web", "still"}, {"fourth", "web", "m"}} {
		fill(still)
		panels = append(panels, still)
	}
	time.Sleep(5 * time.Second)

	closed := map[subject]bool{} // to late samples, by a deletion
	// change returns the series that it may have changed.
	change := func() subject {
		s := all[random.IntN(len(all))]
		switch way := random.IntN(4); {
		case way == 0 || way == 1 && closed[s]:
			fill(s)
		case way == 1:
			if send(s, false, end.Add(-time.Duration(random.IntN(12))*step)); seed%2 == 1 {
				return subject{tenant: s.tenant} // A group's turns go for all of its series.
			}
		case way == 2:
			matchers := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", s.job), labels.MustNewMatcher(labels.MatchEqual, "__name__", s.metric)}}
			f := plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: matchers, MinT: math.MinInt64, MaxT: math.MaxInt64})
			f.Tenants = scopeOf(s.tenant)
			var e wire.Encoder
			f.Encode(&e)
			_, err := router.Admin().DeleteSeries(t.Context(), e.B)
			require.NoError(t, err)
			closed[s] = true
		default: // an import, which has more changes than a shard or a query node keeps
			s.job = "import"
			for range 12 {
				var times []time.Time
				for hours := 2 * 60; hours > 0; hours -= 2 {
					times = append(times, end.Add(-time.Duration(hours+1)*time.Hour))
				}
				send(s, true, times...)
			}
		}
		return s
	}
	ask := func(p subject, noStore bool) *Result {
		r := Request{Text: "sum(" + p.selector() + ")", Start: end.Add(-length * step).UnixMilli(), End: end.UnixMilli(), Step: step.Milliseconds()}
		r.Options = Options{Tenants: scopeOf(p.tenant), NoStore: noStore}
		result, err := reader.Query(t.Context(), r, nil)
		require.NoError(t, err)
		return result
	}
	for _, p := range panels {
		ask(p, false)
	}
	kept, differed := 0, 0
	last := map[subject]string{}
	var ever []subject
	for round := range 8 {
		time.Sleep(2 * time.Second) // for the files
		switch round % 3 {
		case 1:
			reader.stop()
		case 2:
			reader.cut(true)
		}
		changed := []subject{change(), change()}
		if ever = append(ever, changed...); round%3 == 1 {
			changed = ever // A file is not written again for a few steps.
		}
		if round%4 == 3 {
			c.Restart(t, round%3, c.Stores[round%3].Folder)
		}
		if reader.cut(false); round%3 == 1 {
			reader.start(t)
		}
		time.Sleep(25 * time.Second) // after which no step may be stale
		for _, p := range panels {
			cached, truth := ask(p, false), fmt.Sprint(ask(p, true).Table.Rows)
			require.Equal(t, truth, fmt.Sprint(cached.Table.Rows), "round %d: %v after %v", round, p, changed)
			if round > 0 && truth != last[p] {
				differed++
			}
			last[p] = truth
			touches := func(s subject) bool { return p.reads(s) || s.job == "" && (subject{tenant: p.tenant}).reads(s) }
			if !slices.ContainsFunc(changed, touches) {
				require.EqualValues(t, length+1, cached.Stats.CachedSteps, "round %d: %v after %v", round, p, changed)
				kept++
			}
		}
	}
	require.Greater(t, kept, 2*len(panels))
	require.Greater(t, differed, 3)
}
