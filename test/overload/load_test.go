package overload

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/running"
)

const (
	panelSteps, panelStep = 120, 10 * time.Second
	// A client hangs up after clientTimeout. An answer is of use within goodWithin, and a refusal is due within refusedWithin.
	clientTimeout, goodWithin, refusedWithin = 30 * time.Second, 10 * time.Second, 2 * time.Second
)

// panel returns the request of a dashboard's panel, which ends now.
func panel(client, text string) query.Request {
	end := time.Now().Truncate(panelStep)
	return query.Request{
		Text: text, Start: end.Add(-(panelSteps - 1) * panelStep).UnixMilli(), End: end.UnixMilli(), Step: panelStep.Milliseconds(),
		Options: query.Options{Client: client},
	}
}

// sumOf returns a query that has a price, and one more matcher to set it apart.
func sumOf(price time.Duration, matcher string, id int) string {
	return fmt.Sprintf(`sum(x{price="%s",%s"%d"})`, price, matcher, id)
}

// A load is the clients of one simulation. Its times count from when it began.
type load struct {
	t       *testing.T
	nodes   []*query.Node
	faults  *faults
	began   time.Time
	clients sync.WaitGroup
	// uncharged counts the queries that have yet to be charged, as each must be once in the end.
	uncharged atomic.Int64
	// upgrades replace each query node by one of another build.
	upgrades []func() *query.Node
	// folder, unless it is empty, keeps the caches of the nodes that start from now on.
	folder string
}

// A stream is requests of one kind, and what became of them.
type stream struct {
	name     string
	mu       sync.Mutex
	outcomes outcomes
}

type outcome struct {
	sent, took time.Duration
	err        error
}

// send starts a stream of so many requests a second, each to any query node. Its clients do not wait for each
// other, and each request comes at a random moment of its turn.
func (l *load) send(name string, from, to time.Duration, rate float64, nth func(i int, random *rand.Rand) query.Request) *stream {
	s, seed := &stream{name: name}, fnv.New64()
	seed.Write([]byte(name))
	random := rand.New(rand.NewPCG(seed.Sum64(), 0))
	l.clients.Go(func() {
		for i := range int(rate * (to - from).Seconds()) {
			time.Sleep(from + time.Duration((float64(i)+random.Float64())/rate*float64(time.Second)) - time.Since(l.began))
			node, request := l.nodes[random.IntN(len(l.nodes))], nth(i, random)
			l.clients.Go(func() {
				o := l.ask(node, request)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.outcomes = append(s.outcomes, o)
			})
		}
	})
	return s
}

// ask does not tell the node of its timeout, as Grafana does not.
func (l *load) ask(node *query.Node, request query.Request) outcome {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	defer time.AfterFunc(clientTimeout, hangUp).Stop()
	sent := time.Now()
	if !request.Rule {
		request.Payer = new(running.Query)
		ctx = node.Running.Begin(ctx, request.Payer, running.Description{})
		l.uncharged.Add(1)
		defer request.Payer.Leave(nil, func(time.Duration) { l.uncharged.Add(-1) })
	}
	result, err := node.Query(ctx, request, nil)
	switch kind := failure.KindOf(err); {
	case kind == failure.Busy && l.faults.mostScans.Load() > 0:
	case err != nil && kind != failure.Shed && ctx.Err() == nil:
		l.t.Errorf("%s: %v", request.Text, err)
	case err == nil && request.Step > 0 && !slices.Equal(result.Table.Rows[0].Floats, rightAnswer):
		l.t.Errorf("%s is wrong: %v", request.Text, result.Table.Rows)
	}
	return outcome{sent.Sub(l.began), time.Since(sent), err}
}

var rightAnswer = slices.Repeat([]float64{stores}, panelSteps)

// rules starts the cluster's own ruler, and one outside it, whose queries are like any other client's.
func (l *load) rules(to time.Duration) *stream {
	return l.send("rules", 0, to, 10, func(i int, _ *rand.Rand) query.Request {
		return query.Request{Text: sumOf(2*time.Millisecond, "rule=", i%100), Start: time.Now().UnixMilli(), Options: query.Options{Client: "ruler", Rule: i%2 == 0}}
	})
}

// wait returns once every request has ended.
func (l *load) wait() { l.clients.Wait() }

type outcomes []outcome

func (all outcomes) where(keep func(outcome) bool) outcomes {
	return slices.DeleteFunc(slices.Clone(all), func(o outcome) bool { return !keep(o) })
}

func (o outcome) refused() bool { return failure.KindOf(o.err) == failure.Shed }
func (o outcome) failed() bool  { return o.err != nil }

func (all outcomes) p99() time.Duration {
	var times []time.Duration
	for _, o := range all {
		times = append(times, o.took)
	}
	slices.Sort(times)
	return times[len(times)*99/100]
}

// The messages of these checks are what test/planted looks for.

// holds checks that no request that was sent from some time on has failed, and that 99% took less than a limit.
func (l *load) holds(s *stream, from, limit time.Duration) {
	l.t.Helper()
	all := s.outcomes.where(func(o outcome) bool { return o.sent >= from })
	failed := all.where(outcome.failed)
	l.t.Logf("%s: %d of %d failed, p99 %s", s.name, len(failed), len(all), all.p99())
	if len(failed) > 0 {
		l.t.Errorf("%s do not hold: one sent at %s failed after %s: %v", s.name, failed[0].sent, failed[0].took, failed[0].err)
	}
	assert.Less(l.t, all.p99(), limit, "%s do not hold", s.name)
}

// goodput returns how many timely answers a second came between two times.
func (s *stream) goodput(from, to time.Duration) float64 {
	good := s.outcomes.where(func(o outcome) bool {
		return o.err == nil && o.took <= goodWithin && from <= o.sent+o.took && o.sent+o.took < to
	})
	return float64(len(good)) / (to - from).Seconds()
}

// usesCapacity checks the share of the capacity that went into timely answers.
func (l *load) usesCapacity(share float64) {
	l.t.Helper()
	l.t.Logf("goodput: %.0f%% of the capacity", 100*share)
	assert.GreaterOrEqual(l.t, share, 0.85, "goodput has fallen")
}

// refuses checks that 95% of the requests that got no answer were told so within a limit.
func (l *load) refuses(s *stream, limit time.Duration) {
	l.t.Helper()
	failed := s.outcomes.where(outcome.failed)
	told := failed.where(func(o outcome) bool { return o.refused() && o.took <= limit })
	if len(failed) > 0 {
		l.t.Logf("%s: %d of %d got no answer, p99 %s, and %d were refused in time", s.name, len(failed), len(s.outcomes), failed.p99(), len(told))
	}
	assert.GreaterOrEqual(l.t, float64(len(told)), 0.95*float64(len(failed)), "refusals are late")
}
