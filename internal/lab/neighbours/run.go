package neighbours

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/fdtable"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// flooder is the largest tenant. Its own requests are not measured.
const flooder = 0

// Config says what Run does.
type Config struct {
	Division
	Client *client.Client
	From   int64 // the cluster has the samples through this time

	QueryRate                     float64 // a second, of all ordinary tenants
	FloodSeries, FloodQueries     float64 // a second
	Rounds                        int
	WarmUp, PhaseLength, Recovery time.Duration
	Out                           io.Writer
}

type kind int

const (
	reads kind = iota
	writes
)

// A phase has what began during it.
type phase struct {
	name     string
	pending  sync.WaitGroup
	millis   [2][]float64 // by kind; infinite for a failure
	statuses map[int]int  // of the flood's requests; 0 for none
}

type run struct {
	Config
	clients []*client.Client // by tenant

	mu      sync.Mutex // also for the phases' results
	current *phase     // nil between phases
}

// Run prints a line for each phase: one without a flood, one for each flood, and so on for every round. It then checks every tenant's samples.
func Run(ctx context.Context, c Config) error {
	fdtable.Grow()
	r := &run{Config: c}
	for tenant := range c.ends {
		r.clients = append(r.clients, c.Client.As(name(tenant)))
	}
	ordinary, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	through := int64(math.MaxInt64)
	for tenant := range c.ends {
		for slot, end := c.slots(tenant); slot < end; slot++ {
			all.Go(func() {
				reached := r.send(ordinary, tenant, slot)
				r.mu.Lock()
				defer r.mu.Unlock()
				through = min(through, reached)
			})
		}
	}
	all.Go(func() { atRate(ordinary, c.QueryRate, math.MaxInt32, func(due time.Time) { r.ask(ordinary, due) }) })

	sleep.For(ctx, max(c.WarmUp, dataset.Interval*time.Millisecond))
	for range c.Rounds {
		r.measure(ctx, "none", 0, nil)
		r.measure(ctx, "queries", c.FloodQueries, r.floodQueries)
		r.measure(ctx, "series", c.FloodSeries/floodBatch, r.floodSeries)
	}
	stop()
	all.Wait()
	if err := r.check(ctx, through); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Each of %d tenants counts exactly its own samples.\n", len(c.ends))
	return nil
}

// measure runs one phase, with a flood of so many requests a second.
func (r *run) measure(ctx context.Context, name string, rate float64, flood func(context.Context, *client.Client) (*client.Reply, error)) {
	const floodConnections, onset = 2000, 2 * time.Second
	if ctx.Err() != nil || flood != nil && rate == 0 {
		return
	}
	first, p := new(phase), &phase{name: name, statuses: map[int]int{}}
	r.setPhase(first)
	flooding, stop := context.WithCancel(ctx)
	var floods sync.WaitGroup
	floods.Go(func() {
		atRate(flooding, rate, floodConnections, func(time.Time) {
			status := 0
			if reply, err := flood(flooding, r.clients[flooder]); err == nil {
				status = reply.Status
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			p.statuses[status]++
		})
	})
	sleep.For(ctx, onset)
	r.setPhase(p)
	sleep.For(ctx, r.PhaseLength-onset)
	r.setPhase(nil)
	first.pending.Wait()
	p.pending.Wait() // under the flood still
	stop()
	floods.Wait()
	fmt.Fprintf(r.Out, "flood %-7s  reads %s  writes %s  flood's statuses %v\n", p.name,
		summary(slices.Concat(first.millis[reads], p.millis[reads])), summary(slices.Concat(first.millis[writes], p.millis[writes])), p.statuses)
	if flood != nil {
		fmt.Fprintf(r.Out, "  after %s     reads %s\n", onset, summary(p.millis[reads]))
		sleep.For(ctx, r.Recovery)
	}
}

func (r *run) setPhase(p *phase) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.current = p
}

// timed makes a tenant's request, and reports whether it succeeded.
func (r *run) timed(tenant int, k kind, due time.Time, request func(*client.Client) (*client.Reply, error)) bool {
	r.mu.Lock()
	p := r.current
	if p == nil || tenant == flooder {
		p = new(phase)
	}
	p.pending.Add(1)
	r.mu.Unlock()
	defer p.pending.Done()

	reply, err := request(r.clients[tenant])
	millis, ok := time.Since(due).Seconds()*1000, err == nil && reply.Err() == nil
	if !ok {
		millis = math.Inf(1)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.millis[k] = append(p.millis[k], millis)
	return ok
}

func summary(millis []float64) string {
	if len(millis) == 0 {
		return "none"
	}
	slices.Sort(millis)
	at := func(q float64) float64 { return millis[int(math.Ceil(q*float64(len(millis))))-1] }
	succeeded, _ := slices.BinarySearch(millis, math.Inf(1))
	return fmt.Sprintf("p50 %.1f p99 %.1f ms, %d of %d failed", at(0.5), at(0.99), len(millis)-succeeded, len(millis))
}

// atRate starts so many calls a second until ctx ends, but none while most are running. It waits for them.
func atRate(ctx context.Context, rate float64, most int, call func(due time.Time)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	running := make(chan struct{}, most)
	for due := time.Now(); rate > 0 && sleep.Until(ctx, due); due = due.Add(time.Duration(float64(time.Second) / rate)) {
		select {
		case running <- struct{}{}:
			calls.Go(func() {
				call(due)
				<-running
			})
		default:
		}
	}
}
