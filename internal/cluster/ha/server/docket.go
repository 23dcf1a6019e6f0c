package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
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

// A docket is what a leader has in hand for the HA groups that its shard decides for. It is no part of the state.
type docket struct {
	mu        sync.Mutex
	news      []*ha.Report // answered, and yet to be logged
	bytes     int          // of news
	leasedAt  time.Time    // when a query node was given sweeps that it has not reported on
	scheduled bool         // logNews is about to run
}

// Rule gives verdicts on the scrapes of HA senders. It waits for the log only if it needs a new ruling.
func (r Server) Rule(ctx context.Context, groups topology.Range, request *ha.Request) (reply *ha.Reply, err error) {
	if !request.Valid() {
		return nil, failure.New(failure.BadData, "shard %d: a claim of an HA sender is malformed", r.Shard)
	}
	if request.ListFrom != 0 {
		_, err := r.ReadIndex(ctx)
		return r.Book.Parcels(request.ListFrom), err
	}
	reply, news := r.Book.Lookup(request)
	if reply == nil || !r.postpone(news) {
		if reply, err = r.commitRulings(ctx, groups, request); err != nil || reply.Moved {
			return reply, err
		}
	}
	if len(request.Erased) > 0 {
		return reply, r.docket.awaitLease(ctx)
	}
	if request.WantsSweeps {
		reply.Orders = r.docket.lease(&r.Book, request.Finished || len(request.Swept) > 0)
	}
	return reply, nil
}

// postpone has news logged soon, and reports whether there was room for it.
func (r Server) postpone(news []*ha.Report) bool {
	if len(news) == 0 {
		return true
	}
	d, size := &r.docket, proto.Size(&ha.Request{Reports: news})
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

func (r Server) logNews() {
	if news := r.docket.take(); len(news) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
		defer cancel()
		_, _ = r.CommitRulings(ctx, nil, &ha.Request{News: news}) // see newsTimeout
	}
}

// commitRulings logs a request behind the news that waits, since that news may decide it.
func (r Server) commitRulings(ctx context.Context, groups topology.Range, request *ha.Request) (*ha.Reply, error) {
	request.News = r.docket.take()
	reply, err := r.CommitRulings(ctx, &groups, request)
	if reply.GetMoved() {
		r.postpone(request.News)
	}
	return reply, err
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
