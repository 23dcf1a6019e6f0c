package query

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var skipSeeds = flag.Uint64("skip.seeds", 2, "how many seeds to race reads that skip shards with")

// send stores one sample of m{job, namespace, i}. It returns the status.
func (n splitNode) send(serve http.HandlerFunc, job, namespace string, i int, at time.Time) int {
	series := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: float64(i)}}}
	labels.NewBuilder(labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))).Set("job", job).Set("namespace", namespace).Labels().Range(func(l labels.Label) {
		series.Labels = append(series.Labels, prompb.Label{Name: l.Name, Value: l.Value})
	})
	message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
	assert.NoError(n.t, err)
	reply := httptest.NewRecorder()
	serve(reply, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(snappy.Encode(nil, message))))
	return reply.Code
}

func (n splitNode) deleteJob(job string) error {
	var e wire.Encoder
	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", job)}}
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&e)
	_, err := n.router.Admin().DeleteSeries(n.t.Context(), e.B)
	return err
}

// askBothWays answers a query twice at one pin, after a pause: by the shards' summaries, and from all shards. It returns how many it has skipped.
func (n splitNode) askBothWays(r Request, pause time.Duration) (skipped int64) {
	p, err := n.Plan(r)
	if !assert.NoError(n.t, err) {
		return 0
	}
	q, err := n.prepare(n.t.Context(), r, p, pinning{}, nil)
	if !assert.NoError(n.t, err) {
		return 0
	}
	time.Sleep(pause)
	blind := *q.read.Pin
	blind.Summaries = nil
	var answers []string
	for _, read := range []*dispatch.Read{q.read, {Dispatcher: q.read.Dispatcher, View: q.read.View, Demand: q.read.Demand, Pin: &blind, Strong: r.Strong, Request: q.read.Request}} {
		result, err := root.Query(n.t.Context(), p, root.Sources{Stores: read}, nil)
		if _, missed := errors.AsType[scatter.PinMissed](err); missed {
			return 0
		}
		answer := fmt.Sprint(err)
		if err == nil {
			answer = fmt.Sprint(result.Value, result.Warnings, result.Infos)
		}
		answers = append(answers, answer)
	}
	assert.Equal(n.t, answers[1], answers[0], "%+v", r)
	return q.read.Stats().Skipped
}

func TestSkippingChangesNoAnswerWhileKeysAreBornBackfilledDeletedAndSplit(t *testing.T) {
	for seed := range *skipSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { raceSkipping(t, seed) })
		})
	}
}

func raceSkipping(t *testing.T, seed uint64) {
	c := storetest.StartPlacing(t, 6, []placement.Mode{placement.Windows, placement.Hash}[(seed+seed/2)%2])
	n := startSplitNode(t, c)
	if seed%2 == 1 { // so that reads go by the last reports
		keepBusy(t, n.Node)
	}
	var all sync.WaitGroup
	var stop atomic.Bool
	var skipped, written, backfilled, deleted atomic.Int64
	began, workers := time.Now(), uint64(0)
	repeat := func(gap time.Duration, do func(*rand.Rand)) {
		workers++
		random := rand.New(rand.NewPCG(seed, workers))
		all.Go(func() {
			for ; !stop.Load() && !t.Failed(); time.Sleep(time.Duration(random.Int64N(int64(gap)))) {
				do(random)
			}
		})
	}
	// All go by the few newest jobs, so that reads meet their births and their deaths.
	job := func(r *rand.Rand) string { return fmt.Sprint("j", int(time.Since(began)/time.Second)+r.IntN(3)) }
	namespace := func(r *rand.Rand) string { return []string{"", "a", "b"}[r.IntN(3)] }
	past := func(r *rand.Rand) time.Time { return began.Add(-time.Duration(6+6*r.IntN(3)) * time.Hour) }
	count := func(n *atomic.Int64, ok bool) {
		if ok {
			n.Add(1)
		}
	}
	repeat(time.Second, func(r *rand.Rand) {
		at := time.Now().Add(-time.Duration(r.IntN(2)) * 110 * time.Minute)
		count(&written, n.send(n.router.ServeWrite, job(r), namespace(r), r.IntN(3), at) == http.StatusNoContent)
	})
	repeat(time.Second, func(r *rand.Rand) {
		count(&backfilled, n.send(n.router.ServeBackfill, job(r), namespace(r), r.IntN(3), past(r)) == http.StatusNoContent)
	})
	repeat(3*time.Second, func(r *rand.Rand) { count(&deleted, n.deleteJob(job(r)) == nil) })
	for _, o := range []Options{{}, {NoStore: true}, {Strong: true}, {Strong: true, Rule: true}} {
		repeat(250*time.Millisecond, func(r *rand.Rand) {
			selector := func() string {
				return []string{
					fmt.Sprintf(`m{job=%q}`, job(r)), fmt.Sprintf(`m{job=%q,namespace=%q}`, job(r), namespace(r)),
					fmt.Sprintf(`m{job=~"%s|%s.+",namespace!=%q}`, job(r), job(r), namespace(r)), fmt.Sprintf(`m{job=%q} offset 6h`, job(r)),
				}[r.IntN(4)]
			}
			text := fmt.Sprintf([]string{`%s or %s`, `sum(%s or vector(7)) / count(%s)`, `absent(%s) or max_over_time((%s)[2h:1m])`, `%s * on(i) group_left %s`}[r.IntN(4)], selector(), selector())
			at := []time.Time{time.Now(), time.Now().Add(-109 * time.Minute), past(r)}[r.IntN(3)]
			skipped.Add(n.askBothWays(Request{Text: text, Start: at.UnixMilli(), Options: o}, time.Duration(r.IntN(10)/9)*2*time.Second))
		})
	}
	func() {
		defer all.Wait()
		defer stop.Store(true)
		time.Sleep(15 * time.Second)
		c.SplitTo(t, 12)
		time.Sleep(10 * time.Second)
		c.Restart(t, int(seed%6), c.Stores[seed%6].Folder)
		time.Sleep(10 * time.Second)
	}()
	require.Greater(t, skipped.Load(), int64(500))
	require.Greater(t, min(written.Load(), backfilled.Load(), deleted.Load()), int64(3))
}

func TestEveryKindOfReadAsksOnlyTheShardOfItsJob(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, at := storetest.StartPlacing(t, 9, placement.Hash), time.Now()
		n := startSplitNode(t, c)
		for i := range 50 {
			require.Equal(t, http.StatusNoContent, n.send(n.router.ServeWrite, "large", "a", i, at))
		}
		require.Equal(t, http.StatusNoContent, n.send(n.router.ServeWrite, "small", "b", 7, at))
		require.Equal(t, http.StatusNoContent, n.send(n.router.ServeBackfill, "gone", "b", 1, at.Add(-24*time.Hour)))
		time.Sleep(5 * time.Second)

		for _, o := range []Options{{}, {NoStore: true}, {Strong: true}, {Strong: true, Rule: true}} {
			for text, want := range map[string]float64{
				`sum(m{job="small"})`: 7, `sum(m{namespace="b"})`: 7, `sum(m{job!~"lar.*"})`: 7, `m{job="small"} / m{namespace!="a"}`: 1,
				`sum(m{job="none"} or vector(3))`: 3, `sum(m{job="small"} or vector(3))`: 10, `sum(m{job=~"gone|small"} offset 1d)`: 1,
			} {
				result, err := n.Query(t.Context(), Request{Text: text, Start: at.UnixMilli(), Options: o}, nil)
				require.NoError(t, err)
				require.Contains(t, fmt.Sprint(result.Value), fmt.Sprintf("=> %v @", want), text)
				require.NotEmpty(t, result.Stats.Stages, text)
				for _, stage := range result.Stats.Stages {
					require.Equal(t, []int64{1, 8}, []int64{stage.Fragments, stage.Skipped}, "%s %+v", text, o)
				}
			}
			read, err := n.Begin(t.Context(), at.UnixMilli(), at.UnixMilli(), o, nil)
			require.NoError(t, err)
			l := plan.Lookup{Name: "i", Matchers: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "small")}}, MinT: at.UnixMilli(), MaxT: at.UnixMilli()}
			found, err := root.LookUp(t.Context(), plan.SendLabelValues, l, root.Sources{Stores: read}, nil)
			require.NoError(t, err)
			require.Equal(t, []any{"7", int64(1)}, []any{root.Text(found.Rows[0]), read.Stats().Fragments})
		}

		small := n.View().Pin(n.View().Demand(0, 0))
		read := dispatch.Read{Dispatcher: n.dispatcher, View: n.View(), Pin: small}
		other := (read.MatchingEver([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "small")}}).First()/3 + 1) % 3
		for _, s := range c.Stores[3*other : 3*other+3] {
			s.Stop()
		}
		time.Sleep(2 * time.Second)
		_, err := n.Query(t.Context(), Request{Text: `m{job="small"}`, Start: at.UnixMilli()}, nil)
		require.ErrorContains(t, err, "no reachable replica can vouch", "a lost shard fails the reads that skip it too")
	})
}

// The buckets of one histogram are all on one shard, and no summary can tell that.
func TestSeriesThatLieOnOneShardGetTheWholeBudget(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const buckets = 600
		c, at := storetest.StartPlacing(t, 3, placement.Hash), time.Now()
		n := startSplitNode(t, c)
		c.SplitTo(t, 30)
		n.write("other", 0, 500, at)
		var request prompb.WriteRequest
		for i := range buckets {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: "__name__", Value: "h_bucket"}, {Name: "i", Value: "0"}, {Name: "le", Value: fmt.Sprint(i)}},
				Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: 1}},
			})
		}
		message, err := request.Marshal()
		require.NoError(t, err)
		_, err = n.router.Record(tenant.Scope{}, message, at)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)

		ask := func(text string, series int64) (*Result, error) {
			pool := budget.NewPool("query-0", 64<<20)
			pool.Limits.Series = series
			account := pool.Open()
			t.Cleanup(account.Close)
			return n.Query(t.Context(), Request{Text: text, Start: at.UnixMilli(), Options: Options{NoStore: true}}, account)
		}
		for _, stages := range []int{3, 1} {
			result, err := ask("sum(h_bucket)", buckets)
			require.NoError(t, err)
			require.LessOrEqual(t, len(result.Stats.Stages), stages)
		}
		_, err = ask("sum(h_bucket)", buckets-1)
		require.ErrorContains(t, err, "600 series")
	})
}
