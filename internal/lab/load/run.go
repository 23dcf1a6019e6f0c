// Package load plays a workload against a server while writing to it and
// wounding it, and reports how it fared.
//
// The loop is open: a request leaves when it is due, whatever has become of
// those before it, and its latency runs from that moment. Anything but a 200 is
// infinitely slow. So neither a stalled server nor a stalled generator can make
// a run look better.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	// maxInFlight bounds the generator's sockets. A request past it fails.
	maxInFlight = 15_000
	// statsEvery is how many requests there are to one that asks for statistics.
	// Grafana never asks, and reading them means inflating the reply.
	statsEvery = 10
)

// Config describes a run.
type Config struct {
	workload.Config
	Dir     string
	Ledger  *ledger.Ledger
	Fleet   *dataset.Fleet
	URLs    []string
	Cluster *launch.Cluster // nil unless it runs on this machine
	Meter   *usage.Meter

	Writes          string   // one of WriteModes
	Senders         []string // the URLs at which external senders publish their progress, by share
	LateRegion      bool
	Fault           string        // one of Faults
	FaultAt, HealAt time.Duration // after the warm-up
	Zone            string
	// Cold starts every node anew, without what the query nodes kept on disk. WarmUp must be zero.
	Cold bool
	// Restart kills all query nodes when the measurement ends, and starts them again under the traffic of After.
	Restart bool
	// GivenSeed says that Seed was chosen, and not drawn for this run.
	GivenSeed bool
	Timeout   time.Duration
	Checks    int // answers to check against the oracle

	Progress io.Writer
	Logger   *slog.Logger
}

// An outcome is what became of a request. Times count from the run's start.
type outcome struct {
	sent, done time.Duration
	failure    string // empty for a 200
	bytes      int
	stats      *client.Stats
	check      int64         // how many points of the answer to check, if any
	reply      *client.Reply // kept for that
}

type run struct {
	Config
	began    time.Time
	requests []workload.Request
	outcomes []outcome // each is written by its request's goroutine alone
	client   *client.Client
	writes   *writes
	inFlight atomic.Int64

	mu       sync.Mutex
	recent   []Latency         // of dashboard queries, since the last progress line
	examples map[string]string // a message for each kind of failure

	report Report
}

// Run plays the workload, and checks a sample of the answers afterwards.
func Run(ctx context.Context, c Config) (*Report, error) {
	r := &run{Config: c, examples: map[string]string{}}
	if err := r.checkFault(); err != nil {
		return nil, err
	}
	r.requests = workload.Schedule(c.Fleet, c.Config)
	r.outcomes = make([]outcome, len(r.requests))
	r.chooseChecks()
	if err := r.chill(ctx); err != nil {
		return nil, err
	}
	r.client = client.New(c.URLs...)
	defer r.client.Close()
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	err := r.check(ctx)
	r.summarize()
	return &r.report, err
}

func (r *run) play(ctx context.Context) (err error) {
	if _, err := r.client.Answer(ctx, client.Instant("vector(1)", time.Now().UnixMilli())); err != nil {
		return fmt.Errorf("the server must be up before the run: %w", err)
	}
	if r.writes, err = newWrites(r.Config); err != nil {
		return err
	}
	playing, stop := context.WithCancel(ctx)
	defer stop()
	group, playing := errgroup.WithContext(playing)
	group.Go(func() error { return r.writes.run(playing) })
	r.awaitWrites(playing)

	r.began = time.Now()
	group.Go(func() error { return r.wound(playing) })
	group.Go(func() error { r.narrate(playing); return nil })
	measured := make(chan struct{})
	go func() { r.measure(playing); close(measured) }()
	group.Go(func() error { <-measured; return r.restart(playing) })
	r.dispatch(playing)
	<-measured
	stop()
	return errors.Join(group.Wait(), ctx.Err())
}

// until sleeps until a time in the run, and reports whether the run still goes on.
func (r *run) until(ctx context.Context, at time.Duration) bool {
	if wait := at - time.Since(r.began); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (r *run) dispatch(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for i, request := range r.requests {
		if !r.until(ctx, request.Due) {
			return
		}
		wg.Go(func() { r.send(ctx, request, &r.outcomes[i]) })
	}
}

func (r *run) query(request workload.Request) client.Query {
	return request.At(r.began.Add(request.Due))
}

func (r *run) send(ctx context.Context, request workload.Request, o *outcome) {
	q := r.query(request)
	q.Stats = q.Lookup == "" && rand.IntN(statsEvery) == 0
	o.sent = time.Since(r.began)
	reply, err := r.ask(ctx, q)
	o.done = time.Since(r.began)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		o.failure = "timeout"
	case err != nil:
		o.failure = "no reply"
	case reply.Status != 200:
		o.failure, err = fmt.Sprint("status ", reply.Status), reply.Err()
	default:
		o.bytes = len(reply.Raw)
		if o.check > 0 {
			o.reply = reply
		}
		if q.Stats {
			o.stats = reply.Stats()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.Class.Dashboard() {
		r.recent = append(r.recent, o.latency(request))
	}
	if kind := o.kindOfFailure(request); kind != "" && r.examples[kind] == "" {
		r.examples[kind] = fmt.Sprintf("%s: %v", q, err)
		r.Logger.Warn("a request failed", "query", q, "err", err)
	}
}

func (r *run) ask(ctx context.Context, q client.Query) (*client.Reply, error) {
	defer r.inFlight.Add(-1)
	if r.inFlight.Add(1) > maxInFlight {
		return nil, fmt.Errorf("over %d requests are waiting for a reply", maxInFlight)
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	return r.client.Query(ctx, q)
}

// kindOfFailure keeps the greedy client's failures apart, since they are meant to happen.
func (o *outcome) kindOfFailure(request workload.Request) string {
	if o.failure != "" && request.Class == workload.Greedy {
		return o.failure + " to the greedy client"
	}
	return o.failure
}

func (o *outcome) latency(request workload.Request) Latency {
	if o.failure != "" {
		return Failed
	}
	return Latency(o.done - request.Due)
}

// narrate prints a line about the replies of every window.
func (r *run) narrate(ctx context.Context) {
	for at := window; r.until(ctx, at); at += window {
		r.mu.Lock()
		s := summarize(r.recent)
		r.recent = nil
		r.mu.Unlock()
		phase := "measuring"
		if at <= r.WarmUp {
			phase = "warming up"
		} else if at > r.WarmUp+r.Duration {
			phase = "finishing"
		}
		fmt.Fprintf(r.Progress, "%6s %s: %.0f/s, p50 %s, p99 %s, %d failed, %d waiting; writes %s behind\n", at, phase,
			float64(s.Count)/window.Seconds(), s.P50, s.P99, s.Failed, r.inFlight.Load(), r.writes.status().Lag.Round(100*time.Millisecond))
	}
}

// measure reads what the processes and the writer did between the warm-up and the end.
func (r *run) measure(ctx context.Context) {
	r.until(ctx, r.WarmUp)
	r.Meter.Reset(ctx)
	counters, before, stolen := r.counters(ctx), r.writes.status(), usage.Stolen()
	end := r.WarmUp + r.Duration
	for at := r.WarmUp; at < end && ctx.Err() == nil; {
		at = min(end, at+2*time.Second)
		r.until(ctx, at)
		r.report.Usage = r.Meter.Poll(ctx)
		r.report.Writes.MaxLag = max(r.report.Writes.MaxLag, Latency(r.writes.status().Lag))
	}
	r.report.StolenCores = (usage.Stolen() - stolen).Seconds() / r.Duration.Seconds()
	after := r.writes.status()
	r.report.Writes.Rate = float64(after.Samples-before.Samples) / r.Duration.Seconds()
	r.report.Writes.Retries, r.report.Writes.Refused = after.Retries-before.Retries, after.Refused
	r.report.Counters = r.counters(ctx)
	for name, was := range counters {
		r.report.Counters[name] -= was
	}
}

// counters sums Fanout's own counters over the servers.
func (r *run) counters(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	sums := map[string]float64{}
	for _, url := range r.URLs {
		c := client.New(url)
		metrics, _ := c.Metrics(ctx) // another kind of server may have none
		c.Close()
		for name, v := range metrics {
			if strings.HasPrefix(name, "fanout_") && strings.Contains(name, "_total") {
				sums[name] += v
			}
		}
	}
	return sums
}
