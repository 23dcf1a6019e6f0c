package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
)

const (
	// newsDelay is how long a leader gathers news of HA groups for one log entry. It is far less than the
	// time by which a turn outlasts its sender's next scrape.
	newsDelay = 250 * time.Millisecond
	// mostNewsBytes is how much news may wait. Beyond that, the request that brings more waits for the log.
	mostNewsBytes = 1 << 20
	// newsTimeout bounds the wait for such an entry. Lost news only makes a later write wait for a ruling.
	newsTimeout = 2 * time.Second
	// sweepLease is how long one query node has to carry out sweeps, before they are given to another.
	sweepLease = 5 * time.Second
)

// A room is the memory that a replica has for the state of HA groups. The leader's is in each entry, so that all decide alike.
type room struct {
	bytes   int64 // what that state may take in all, beside the node's other shards
	cramped bool  // queries hold some of that for now
}

// A docket is what a leader has in hand for the HA groups that its shard decides for. It is no part of the state.
type docket struct {
	mu        sync.Mutex
	news      []*ha.Report // answered, and yet to be logged
	bytes     int          // of news
	leasedAt  time.Time    // when a query node was given sweeps that it has not reported on
	scheduled bool         // logNews is about to run
}

// Rule gives verdicts on the scrapes of HA senders. It waits for the log only if it needs a new ruling.
func (r *Replica) Rule(ctx context.Context, groups topology.Range, request *ha.Request) (reply *ha.Reply, err error) {
	if !request.Valid() {
		return nil, failure.New(failure.BadData, "shard %d: a claim of an HA sender is malformed", r.ID)
	}
	m := r.machine
	if request.ListFrom != 0 {
		_, err := r.ReadIndex(ctx)
		return m.book.Parcels(request.ListFrom), err
	}
	reply, news := m.book.Lookup(request)
	if reply == nil || !r.postpone(news) {
		m.config.Metrics.rulings.Inc()
		if reply, err = r.commitRulings(ctx, groups, request); err != nil || reply.Moved {
			return reply, err
		}
	}
	if len(request.Erased) > 0 {
		return reply, m.docket.awaitLease(ctx)
	}
	if request.WantsSweeps {
		reply.Orders = m.docket.lease(&m.book, request.Finished || len(request.Swept) > 0)
	}
	return reply, nil
}

// DeletedTargets returns orders to erase the HA targets of a deletion, as many as fit into an entry.
func (r *Replica) DeletedTargets(d Deletion) (orders []*ha.Order) {
	for _, selector := range d.Selectors {
		orders = append(orders, r.machine.book.Deleted(d.Tenant.Select(selector), &ha.Span{From: d.MinT, Through: d.MaxT})...)
		orders = orders[:min(len(orders), mostDeletedWords/4)]
	}
	return orders
}

// HAPending reports whether any sweep or parcel waits. It never waits for an entry that is being applied.
func (r *Replica) HAPending() bool { return r.machine.book.Pending() }

// postpone has news logged soon, and reports whether there was room for it.
func (r *Replica) postpone(news []*ha.Report) bool {
	if len(news) == 0 {
		return true
	}
	d, size := &r.machine.docket, proto.Size(&ha.Request{Reports: news})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bytes+size > mostNewsBytes {
		return false
	}
	d.news, d.bytes = append(d.news, news...), d.bytes+size
	if !d.scheduled {
		d.scheduled = true
		time.AfterFunc(newsDelay, r.logNews)
	}
	return true
}

func (r *Replica) logNews() {
	if news := r.machine.docket.take(); len(news) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
		defer cancel()
		_, _ = r.propose(ctx, r.machine.command(kindRulings, &ha.Request{News: news})) // see newsTimeout
	}
}

// commitRulings logs a request behind the news that waits, since that news may decide it.
func (r *Replica) commitRulings(ctx context.Context, groups topology.Range, request *ha.Request) (*ha.Reply, error) {
	request.News = r.machine.docket.take()
	out, err := r.propose(ctx, r.machine.commandFor(groups, kindRulings, request))
	if out.receipt.Moved {
		r.postpone(request.News)
		return &ha.Reply{Moved: true}, nil
	}
	return out.rulings, err
}

func (d *docket) take() []*ha.Report {
	d.mu.Lock()
	defer d.mu.Unlock()
	news := slices.Clip(d.news)
	d.news, d.bytes, d.scheduled = nil, 0, false
	return news
}

// lease returns sweeps that are due, unless another query node is still at work on some.
func (d *docket) lease(book *ha.Book, finished bool) []*ha.Order {
	const ordersAtOnce = 128
	d.mu.Lock()
	defer d.mu.Unlock()
	if finished {
		d.leasedAt = time.Time{}
	}
	if time.Since(d.leasedAt) < sweepLease {
		return nil
	}
	orders := book.Orders(ordersAtOnce)
	if len(orders) > 0 {
		d.leasedAt = time.Now()
	}
	return orders
}

// awaitLease returns once the orders that have been given out are done, or their lease has ended.
func (d *docket) awaitLease(ctx context.Context) error {
	leasedAt := func() time.Time {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.leasedAt
	}
	for at := leasedAt(); at.Equal(leasedAt()) && time.Since(at) < sweepLease && ctx.Err() == nil; {
		time.Sleep(sweepLease / 100)
	}
	return ctx.Err()
}

// advanceHA moves the state of HA groups to an entry, before its body is applied.
func (a *entryWriter) advanceHA() error {
	if a.version >= version.V2 {
		elected, _ := a.elections.Memory()
		a.book.Advance(ha.Now{
			Version: a.version, Stamp: a.stamp, Writable: a.header.writable, Room: a.header.room.bytes - elected,
			Oldest: a.expiry.oldest(a.settings), Seal: a.seal.through, Newest: a.stamp + a.maxAhead,
		})
	}
	return a.openElections()
}

func (a *entryWriter) applyRulings(body []byte) error {
	var request ha.Request
	if err := wire.Unmarshal(body, &request); err != nil {
		return err
	}
	if len(a.owned.Births) > 0 { // The news may have waited since before a split.
		request.News = slices.DeleteFunc(request.News, func(r *ha.Report) bool { return !a.owned.Range.Has(topology.Hash(r.Group)) })
	}
	reply, tally := a.book.Apply(&request)
	if len(request.Erased) > 0 && a.version >= version.V3 { // The log has those samples, and must be purged.
		a.lastDeletion.Store(&lastDeletion{a.index, a.lastDeletion.Load().stamp})
	}
	a.rulings, a.scrapes, a.takeovers = reply, tally.Scrapes, tally.Handovers
	return nil
}

// reserveHA accounts for the memory that the state of HA groups takes.
func (m *Machine) reserveHA() {
	share := m.config.HA
	elected, besides := m.elections.Memory()
	besides += m.limiter.bytes()
	more := m.groups.bytes + m.book.Bytes() + elected + besides - m.reserved
	if more < 0 {
		share.Release(-more)
	}
	cramped := more > 0 && !share.Reserve(more)
	if !cramped {
		m.reserved += more
	}
	m.room.Store(&room{m.reserved + share.Left() - besides, cramped})
}
