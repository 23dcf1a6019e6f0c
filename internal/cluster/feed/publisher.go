package feed

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
)

// A Source is the store behind a Publisher.
type Source interface {
	// HearWrites passes on how senders fare.
	HearWrites(Writes)
	// HearClocks passes on a query node's clocks, which bear witness when a shard's is set.
	HearClocks(from string, c Clocks)
	// Report describes each replica. One whose shard is missing from since is
	// reported as not serving; the next poll will ask for it.
	Report(since map[int]int64) []Replica
	// LearnSettings passes on the settings that a query node knows of. They are only a hint.
	LearnSettings(settings.Settings)
	// Settings returns those of the deciding shard, if the store serves it, and which of its flags disagree with them.
	Settings() (newest settings.Settings, ignoredFlags []string)
}

// A Publisher is a store's end of the feed.
type Publisher struct {
	// SetAside returns the paths of the copies that the store keeps for an operator. Set it before the first poll.
	SetAside func() []string
	// KeepPins is told at each poll the age of the oldest pin that any query node reads at. Set it before the first poll.
	KeepPins func(age time.Duration)
	Gossip   Gossip

	source Source
	now    func() time.Time

	mu sync.Mutex
	// epoch counts announcements. It starts at random, so that an epoch from
	// before a restart is not taken for an acknowledgement.
	epoch        uint64
	polled       chan struct{} // closed by the next poll
	leaseholders map[string]leaseholder
}

// A leaseholder is a query node that may hold a lease, or once did.
type leaseholder struct {
	epoch                uint64 // of its last poll
	writable, turnedAway int64  // of that poll's Writes
	backlog, quiet       int64
	pinAge               time.Duration
	until                time.Time
}

// NewPublisher reports on source. The caller registers Serve under Method.
func NewPublisher(source Source, now func() time.Time) *Publisher {
	return &Publisher{
		source: source, now: now, SetAside: func() []string { return nil }, KeepPins: func(time.Duration) {},
		epoch: rand.Uint64(), polled: make(chan struct{}),
		// The store does not know who held a lease before it started, so it assumes that some query
		// node did.
		leaseholders: map[string]leaseholder{"": {until: time.Now().Add(Lease)}},
	}
}

// Serve answers a poll.
func (p *Publisher) Serve(_ context.Context, from string, request []byte) ([]byte, error) {
	poll, err := decodePoll(request)
	if err != nil {
		return nil, err
	}
	p.source.HearWrites(poll.Writes)
	p.source.HearClocks(from, poll.clocks)
	p.source.LearnSettings(poll.settings)

	p.mu.Lock()
	p.leaseholders[from] = leaseholder{poll.epoch, poll.Writable, poll.TurnedAway, poll.Backlog, poll.quiet, poll.pinAge, time.Now().Add(Lease)}
	close(p.polled)
	p.polled = make(chan struct{})
	r := report{epoch: p.epoch, pollers: map[string]int64{}, quiet: map[string]int64{}}
	var pinAge time.Duration
	for name, l := range p.leaseholders {
		if name != "" && time.Now().Before(l.until) {
			if r.pollers[name] = l.writable; l.quiet != 0 {
				r.quiet[name] = l.quiet
			}
			pinAge = max(pinAge, l.pinAge)
			r.turnedAway = max(r.turnedAway, l.turnedAway) // the asker may reach leaders that this one does not
			r.backlog = max(r.backlog, l.backlog)
		}
	}
	p.mu.Unlock()
	p.KeepPins(pinAge)
	r.turnedAway = p.Gossip.exchange(r.turnedAway)

	r.clock, r.replicas, r.setAside = p.now().UnixMilli(), p.source.Report(poll.since), p.SetAside()
	r.settings, r.ignoredFlags = p.source.Settings() // last, so that no replica in the report has newer ones
	if r.settings.Brief() == poll.settings {
		r.settings = poll.settings
	}
	for i := range r.replicas {
		if replica := &r.replicas[i]; replica.Children < poll.splitsKnown[replica.Shard] {
			replica.Births = nil
		}
	}
	return r.encode(), nil
}

// Announce returns once no query node can answer from its cache without
// knowing of all that this store has applied so far.
func (p *Publisher) Announce(ctx context.Context) error {
	p.mu.Lock()
	p.epoch++
	epoch, owing := p.epoch, maps.Clone(p.leaseholders)
	p.mu.Unlock()

	maps.DeleteFunc(owing, func(_ string, l leaseholder) bool { return time.Now().After(l.until) })
	for name, l := range owing {
		if err := p.await(ctx, name, epoch, l.until); err != nil {
			return err
		}
	}
	return nil
}

// await returns when a query node has acknowledged an epoch, or when the last lease that it was given
// before that epoch has run out.
func (p *Publisher) await(ctx context.Context, name string, epoch uint64, until time.Time) error {
	expired := time.After(time.Until(until))
	for {
		p.mu.Lock()
		told, polled := p.leaseholders[name].epoch-epoch <= p.epoch-epoch, p.polled
		p.mu.Unlock()
		if told {
			return nil
		}
		select {
		case <-polled:
		case <-expired:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
