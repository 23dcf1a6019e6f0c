// Package running follows each query from its arrival until the cluster has stopped working for it.
//
// That can be long after its client has left, since a computation goes on for the cache, here or on another query
// node. So whatever works for a query holds it. While it is held it is listed, and can be cancelled. Once the last
// of its costs is in, it is charged, once, whether it has succeeded or not.
package running

import (
	"context"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// ErrCancelled is the cause with which an operator ends a query's context.
var ErrCancelled = failure.New(failure.Canceled, "query was canceled by an operator")

// An Asker is whoever pays for a query.
type Asker struct {
	Client string // as for fair shares
	// These are from Grafana's headers.
	Dashboard, DashboardTitle string
	Panel, PanelTitle         string
}

// A Description says what a query is, and whose.
type Description struct {
	Tenants tenant.Scope
	Asker
	Address    string // of the client, or the name of the query node that asks for it
	Path, Text string
}

// A Cost is what the cluster has spent.
type Cost struct {
	CPU                          time.Duration // of the stores
	Series, NetworkBytes, Hedges int64
}

// A Query is safe for concurrent use. Its zero value is ready for List.Begin. A nil one stands
// for the cluster's own work, which nobody pays for: its methods do nothing.
type Query struct {
	Description // set by Begin

	list          *List
	id            uint64
	began         time.Time
	cancelRequest context.CancelCauseFunc

	mu    sync.Mutex
	phase phase
	// holds counts the computations that may go on without the request, and debts all that may yet add to the cost.
	holds, debts int
	cancelled    bool
	onCancel     []func()
	cost         Cost
	ended        func()
	settled      func(worked time.Duration)
	worked       time.Duration
}

type phase int

const (
	asked    phase = iota // its request is open
	goingOn               // that has ended, but it is held
	settling              // it is no longer listed, and the last of its costs are on their way
	settled
)

// Hold keeps the query listed for a computation that may outlast its request, until that calls release.
// If an operator cancels the query, or has done so, stop is called on a goroutine of its own.
func (q *Query) Hold(stop func()) (release func()) {
	if q == nil {
		return func() {}
	}
	q.change(func() {
		q.holds++
		q.debts++
		if q.cancelled {
			go stop()
		} else {
			q.onCancel = append(q.onCancel, stop)
		}
	})
	return func() {
		q.change(func() {
			q.debts--
			if q.holds--; q.holds == 0 {
				q.onCancel = nil
			}
		})
	}
}

// Owe delays the query's bill for something that may yet charge it, until that calls paid.
func (q *Query) Owe() (paid func()) {
	if q == nil {
		return func() {}
	}
	q.change(func() { q.debts++ })
	return func() { q.change(func() { q.debts-- }) }
}

// Charge adds to the query's cost.
func (q *Query) Charge(c Cost) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.cost = Cost{q.cost.CPU + c.CPU, q.cost.Series + c.Series, q.cost.NetworkBytes + c.NetworkBytes, q.cost.Hedges + c.Hedges}
}

// CPU returns that of the cost which has not been taken.
func (q *Query) CPU() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.cost.CPU
}

// TakeCost returns what has been charged since the last call. Whoever takes it must pass it on.
func (q *Query) TakeCost() (c Cost) {
	if q == nil {
		return c
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	c, q.cost = q.cost, Cost{}
	return c
}

// Cancel ends the query's request, and the computations that no other request waits for.
func (q *Query) Cancel() {
	if q == nil {
		return
	}
	q.cancelRequest(ErrCancelled)
	q.change(func() {
		for _, stop := range q.onCancel {
			go stop()
		}
		q.cancelled, q.onCancel = true, nil
	})
}

// Cancelled reports whether Cancel has been called.
func (q *Query) Cancelled() bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.cancelled
}

// Leave says that the request has ended. The query then calls ended once it is no longer listed, and
// after that settled, once its cost is whole. Either may be nil, and may be called before Leave returns.
func (q *Query) Leave(ended func(), settled func(worked time.Duration)) {
	q.cancelRequest(nil)
	q.change(func() { q.phase, q.ended, q.settled = goingOn, ended, settled })
}

// change makes a change, and moves the query on through the phases that it has then completed.
func (q *Query) change(change func()) {
	q.mu.Lock()
	change()
	// What a cancelled query has begun goes on only for other requests, which are listed themselves.
	ends := q.phase == goingOn && (q.holds == 0 || q.cancelled)
	if ends {
		q.phase, q.worked = settling, time.Since(q.began)
		q.debts++ // until ended has returned
	}
	settles := q.phase == settling && q.debts == 0
	if settles {
		q.phase = settled
	}
	q.mu.Unlock()

	switch {
	case ends:
		q.list.remove(q)
		if q.ended != nil {
			q.ended()
		}
		q.change(func() { q.debts-- })
	case settles && q.settled != nil:
		q.settled(q.worked)
	}
}
