// Package load plays a workload against a server while writing to it and
// wounding it, and reports how it fared.
//
// The loop is open: a request leaves when it is due, whatever has become of
// those before it, and its latency runs from that moment. Anything but a 200 is
// infinitely slow. So neither a stalled server nor a stalled generator can make
// a run look better.
package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/progress"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

const (
	// These bound the generator's sockets, and a request past its bound fails. Bursts have
	// their own, so that they cannot make the mix fail inside the generator.
	maxInFlight, maxBurstsInFlight = 15_000, 12_000
	// statsEvery is how many requests there are to one that asks for statistics.
	// Grafana never asks, and reading them means inflating the reply.
	statsEvery = 10
	primers    = 4
)

// Kinds of failure. Any other status stands for itself.
const (
	refused     = "429"
	unavailable = "503"
	timedOut    = "503-timeout" // by the server's clock
)

var errNotSent = errors.New("too many requests are waiting for a reply")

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
	// Balance has queries sent as a load balancer would.
	Balance bool
	// Cold starts every node anew, without what the query nodes kept on disk. WarmUp must be zero.
	Cold bool
	// Fresh says that the nodes have just been started so, and need not be again.
	Fresh bool
	// Prime asks each of the catalog's queries once before the warm-up, a few at a time.
	Prime bool
	// Restart kills all query nodes when the measurement ends, and starts them again under the traffic of After.
	Restart bool
	// GivenSeed says that Seed was chosen, and not drawn for this run.
	GivenSeed bool
	Timeout   time.Duration
	Checks    int // answers to check against the oracle

	Begin    time.Time    // zero: once the writes have caught up
	Share    ledger.Share // of the requests; zero: all
	Peers    []string     // for the first share: the URLs of the other generators, in order
	Listener net.Listener // for the others: where the first fetches their outcomes

	Progress io.Writer
	Logger   *slog.Logger
}

// An outcome is what became of a request. Times count from the run's start.
type outcome struct {
	Sent, Done time.Duration
	Failure    string // empty for a 200
	Bytes      int
	Stats      *client.Stats
	Check      int64         // how many points of the answer to check, if any
	Reply      *client.Reply // kept for that
}

type run struct {
	Config
	began                    time.Time
	requests                 []workload.Request
	outcomes                 []outcome // each is written by its request's goroutine alone
	client                   *client.Client
	writes                   *writes
	inFlight, burstsInFlight atomic.Int64

	mu       sync.Mutex
	recent   []Latency         // of dashboard queries, since the last progress line
	examples map[string]string // a message for each kind of failure
	answered [workload.Classes]uint

	report Report
}

// Run plays the workload, and checks a sample of the answers afterwards.
// Only the first of several generators returns a report.
func Run(ctx context.Context, c Config) (*Report, error) {
	c.Share = cmp.Or(c.Share, ledger.Whole)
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
	if c.Balance {
		r.client.Balance(ctx)
	}
	if c.Share.Index > 0 {
		return nil, r.assist(ctx)
	}
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	for i, url := range c.Peers {
		if err := r.gather(ctx, i+1, url); err != nil {
			return nil, err
		}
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
	if r.Prime {
		r.prime(playing)
	}

	r.start()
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

// start sets the time that the run counts from. All generators must have the same to the
// nanosecond, since the first works out what the others asked.
func (r *run) start() {
	r.began = time.Now()
	if !r.Begin.IsZero() {
		r.began = r.began.Add(r.Begin.Sub(r.began)) // on the monotonic clock
	}
}

// prime fills the cache of a server that could not do so under the full rate.
func (r *run) prime(ctx context.Context) {
	distinct := map[workload.Question]workload.Request{}
	for _, request := range r.requests {
		// A view that people have not opened yet must stay new to the server.
		if request.Class == workload.Cached && (!workload.FollowsPeople(r.Mix) || request.Due < r.WarmUp) {
			distinct[*request.Question] = request
		}
	}
	bar := progress.New(r.Progress, "priming", int64(len(distinct)))
	defer bar.Close()
	var group errgroup.Group
	group.SetLimit(primers)
	for _, request := range distinct {
		group.Go(func() error {
			defer bar.Add(1)
			_, err := r.ask(ctx, request.At(time.Now()), request.Class)
			return err
		})
	}
	_ = group.Wait() // The warm-up asks again.
}

// until sleeps until a time in the run, and reports whether the run still goes on.
func (r *run) until(ctx context.Context, at time.Duration) bool {
	return sleep.For(ctx, at-time.Since(r.began))
}

func (r *run) dispatch(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for i, request := range r.requests {
		if !r.sends(i) {
			continue
		}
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
	o.Sent = time.Since(r.began)
	reply, err := r.ask(ctx, q, request.Class)
	o.Done = time.Since(r.began)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		o.Failure = "timeout"
	case errors.Is(err, errNotSent):
		o.Failure = "not-sent"
	case err != nil:
		o.Failure = "no-reply"
	case reply.Status != 200:
		o.Failure, err = fmt.Sprint(reply.Status), reply.Err()
		if body, _ := reply.Body(); o.Failure == unavailable && bytes.Contains(body, []byte(`"errorType":"timeout"`)) {
			o.Failure = timedOut
		}
	default:
		o.Bytes = len(reply.Raw)
		if q.Stats {
			o.Stats = reply.Stats()
		}
		if o.Stats != nil {
			o.Stats.Stages = nil // They are long, and not reported.
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.Class.Dashboard() {
		r.recent = append(r.recent, o.latency(request))
	}
	if o.Failure == "" {
		r.answered[request.Class]++
		// Which of a burst's requests will be answered is not known beforehand.
		if request.Class.Burst() && r.Checks > 0 && bits.OnesCount(r.answered[request.Class]) == 1 {
			o.Check = pointsPerCheck / 10
		}
		if o.Check > 0 {
			o.Reply = reply
		}
	} else if !request.Class.Burst() && r.examples[o.Failure] == "" {
		r.examples[o.Failure] = fmt.Sprintf("%s: %v", q, err)
		r.Logger.Warn("a request failed", "query", q, "err", err)
	}
}

func (r *run) ask(ctx context.Context, q client.Query, class workload.Class) (*client.Reply, error) {
	if class.Burst() {
		defer r.burstsInFlight.Add(-1)
		if r.burstsInFlight.Add(1) > maxBurstsInFlight {
			return nil, errNotSent
		}
	}
	defer r.inFlight.Add(-1)
	if r.inFlight.Add(1) > maxInFlight {
		return nil, errNotSent
	}
	timeout := r.Timeout
	if class == workload.Leaving {
		timeout = workload.Patience
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return r.client.Query(ctx, q)
}

func (o *outcome) latency(request workload.Request) Latency {
	if o.Failure != "" {
		return Failed
	}
	return Latency(o.Done - request.Due)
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
	end, poll := r.WarmUp+r.Duration, 2*time.Second
	if r.Cluster != nil {
		poll /= 4 // Reading a local process is cheap, and a peak of memory is brief.
	}
	for at := r.WarmUp; at < end && ctx.Err() == nil; {
		at = min(end, at+poll)
		r.until(ctx, at)
		r.report.Usage = r.Meter.Poll(ctx)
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
