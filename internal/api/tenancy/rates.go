package tenancy

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/api/tenancy/tenancypb"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/ingest"
)

// Each query node has a token bucket with a tenant's whole rate, and takes from it what the tenant spends on any
// node. So a tenant gets its rate however its requests are spread.
const (
	// MethodSpent is the call by which a query node tells another what tenants have spent.
	MethodSpent = "tenants/spent"
	sharePeriod = 250 * time.Millisecond

	// burst is how much of its rate a tenant may save up. Prometheus holds samples for up to this long.
	burst = 5 * time.Second
	// longestWait bounds a Retry-After, so that a sender soon notices a limit that has been raised.
	longestWait = 30 * time.Second
)

// A bucket lets a request in while it has any token, and may so go into debt. A request of any size thus gets its turn.
// The zero value is full.
type bucket struct {
	used   float64 // tokens, as of at
	at     time.Time
	burst  int64 // the tokens that may be saved up, if that is not a usual burst's
	untold int64 // what this node has taken, and not told the others
}

func (b *bucket) refill(rate int64, now time.Time) {
	b.used, b.at = max(b.used-float64(rate)*now.Sub(b.at).Seconds(), 0), now
}

func (b *bucket) size(rate int64) float64 {
	return cmp.Or(float64(b.burst), float64(rate)*burst.Seconds())
}

// wait returns how long it is until the bucket has a token.
func (b *bucket) wait(rate int64, now time.Time) time.Duration {
	if rate == 0 {
		b.used = 0
		return 0
	}
	b.refill(rate, now)
	seconds := (b.used + 1 - b.size(rate)) / float64(rate)
	return time.Duration(min(max(seconds, 0), longestWait.Seconds()) * float64(time.Second))
}

func (b *bucket) take(rate, tokens int64) {
	if rate > 0 {
		b.used += float64(tokens)
		b.untold += tokens
	}
}

// AdmitSamples takes some samples from a tenant's rate. If that has no room, it returns why, and when to try again.
func (d *Directory) AdmitSamples(sender tenant.Scope, samples int, copies ...ingest.Copies) (retryAfter time.Duration, _ error) {
	name := sender.String()
	m, rate := d.meters.of(name), d.Limits().Of(name)[settings.SampleRate]
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples.burst = d.file.Load().bursts[name]
	if wait := m.samples.wait(rate, time.Now()); wait > 0 {
		m.usage.Refusals[settings.SampleRate]++
		return wait, errors.New(overLimit(name, settings.SampleRate, rate, "send these samples again later"))
	}
	d.spend(m, rate, int64(samples), copies, 1)
	m.usage.Samples += int64(samples)
	return 0, nil
}

// spend takes samples from a tenant's bucket if sign is 1, and gives them back if it is -1. The caller holds the meter's lock.
func (d *Directory) spend(m *meter, rate, samples int64, copies []ingest.Copies, sign int64) {
	if rate == 0 {
		return
	}
	samples *= sign
	for _, c := range copies {
		c.Samples *= sign
		spared := d.groups.spared(m.usage.Name, rate, c)
		samples -= spared
		m.noteUntold(c, spared)
	}
	m.samples.take(rate, samples)
}

func (m *meter) noteUntold(c ingest.Copies, spared int64) {
	if m.untoldCopies == nil {
		m.untoldCopies = map[[2]uint64]*tenancypb.Copies{}
	}
	key := [2]uint64{c.Group, c.Sender}
	sum := m.untoldCopies[key]
	m.untoldCopies[key] = &tenancypb.Copies{Group: c.Group, Sender: c.Sender, Samples: sum.GetSamples() + c.Samples, Spared: sum.GetSpared() + spared}
}

// NearsRate reports whether a tenant has spent half of the samples that it may save up.
func (d *Directory) NearsRate(sender tenant.Scope) bool {
	m, rate := d.meters.of(sender.String()), d.Limits().Of(sender.String())[settings.SampleRate]
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples.refill(rate, time.Now())
	return rate > 0 && m.samples.used >= m.samples.size(rate)/2
}

// RefundSamples gives back the samples of a write that the cluster has failed.
func (d *Directory) RefundSamples(sender tenant.Scope, samples int, copies ...ingest.Copies) {
	m, rate := d.meters.of(sender.String()), d.Limits().Of(sender.String())[settings.SampleRate]
	m.mu.Lock()
	defer m.mu.Unlock()
	d.spend(m, rate, int64(samples), copies, -1)
}

// NoteDropped counts samples that a tenant's relabelling has dropped.
func (d *Directory) NoteDropped(sender tenant.Scope, samples int) {
	m := d.meters.of(sender.String())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.usage.DroppedSamples += int64(samples)
}

// shareSpending tells the other query nodes what tenants have spent here. What does not reach one is lost to it.
func (d *Directory) shareSpending(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for tick := time.Tick(sharePeriod); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		message := d.untold()
		if len(message) == 0 {
			continue
		}
		for _, node := range d.cluster.OtherQueryNodes() {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, burst)
				defer cancel()
				_, _ = d.cluster.CallQueryNode(ctx, node, MethodSpent, message)
			})
		}
	}
}

func (d *Directory) untold() []byte {
	spent := tenancypb.Spent{Tenants: map[string]*tenancypb.Amounts{}}
	d.meters.each(func(m *meter) {
		if m.samples.untold != 0 || m.queries.untold != 0 || m.census.untold || m.untoldCopies != nil {
			amounts := &tenancypb.Amounts{Samples: m.samples.untold, Queries: m.queries.untold, Copies: slices.Collect(maps.Values(m.untoldCopies))}
			if m.census.untold {
				amounts.ActiveSeries = new(m.census.series)
			}
			spent.Tenants[m.usage.Name] = amounts
			m.samples.untold, m.queries.untold, m.census.untold, m.untoldCopies = 0, 0, false, nil
		}
	})
	return wire.Marshal(&spent)
}

// ServeSpent is the other end of shareSpending.
func (d *Directory) ServeSpent(_ context.Context, request []byte) ([]byte, error) {
	var spent tenancypb.Spent
	if err := wire.Unmarshal(request, &spent); err != nil {
		return nil, err
	}
	table := d.Limits()
	for name, amounts := range spent.Tenants {
		if _, err := tenant.ParseName(name); err != nil {
			return nil, wire.ErrMalformed
		}
		m, limits := d.meters.of(name), table.Of(name)
		m.mu.Lock()
		m.samples.refill(limits[settings.SampleRate], time.Now())
		m.queries.refill(limits[settings.QueryRate], time.Now())
		m.samples.used += float64(amounts.GetSamples())
		for _, c := range amounts.GetCopies() {
			spared := d.groups.spared(m.usage.Name, limits[settings.SampleRate], ingest.Copies{Group: c.Group, Sender: c.Sender, Samples: c.Samples})
			m.samples.used += float64(c.Spared - spared)
		}
		m.queries.used += float64(amounts.GetQueries())
		if amounts.ActiveSeries != nil {
			m.census.set(amounts.GetActiveSeries())
		}
		m.mu.Unlock()
	}
	return nil, nil
}
