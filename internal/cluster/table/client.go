package table

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

const (
	// followPeriod is how soon a node hears of the decisions that neither it nor a shard's answer has called for.
	followPeriod = 5 * time.Second
	// patience outlasts an election.
	patience = 8 * time.Second
	// copyAfter is how long a node waits for the leader, and then for each other replica.
	copyAfter = 500 * time.Millisecond
	// firstCopyPatience is how long writes wait for a first copy. Series without a job need none.
	firstCopyPatience = 4 * copyAfter
	// settingsPeriod is how often a node looks for the settings while it has none.
	settingsPeriod = 10 * time.Millisecond
)

// A Client keeps a query node's copy of the table. It is safe for concurrent use.
type Client struct {
	leaders   *leader.Client
	settings  func() settings.Settings
	shown     atomic.Pointer[placement.Table] // copied, with learned
	wake      chan struct{}                   // holds a token while next has callers
	firstCopy chan struct{}                   // is closed once shown has one

	mu      sync.Mutex
	memory  *budget.Share
	charged int64
	copied  *placement.Table // nil until a replica has answered
	learned map[placement.ID]*placement.Row
	changed chan struct{} // is closed and replaced with shown
	next    *round
}

// A round is one call for all the needs that have come up during the last.
type round struct {
	needs placement.Needs
	done  chan struct{}
	err   error
}

func newRound() *round { return &round{needs: placement.Needs{}, done: make(chan struct{})} }

// NewClient returns a client that follows the table until ctx ends. It makes no call while the settings say that no key has a row.
func NewClient(ctx context.Context, leaders *leader.Client, pool *budget.Pool, inForce func() settings.Settings) *Client {
	c := &Client{
		leaders: leaders, settings: inForce, memory: pool.Share(0), wake: make(chan struct{}, 1), firstCopy: make(chan struct{}),
		learned: map[placement.ID]*placement.Row{}, changed: make(chan struct{}), next: newRound(),
	}
	c.shown.Store(new(placement.Table))
	go c.follow(ctx)
	return c
}

// Table returns the same table for as long as nothing changes. It is placement.Plain in a cluster that has no rows.
func (c *Client) Table() *placement.Table {
	t := c.shown.Load()
	if t.Position() == 0 {
		if s := c.settings(); s.Version > 0 && !s.HasRows {
			return placement.Plain
		}
	}
	return t
}

// Await returns once the node has heard the cluster's settings, and has had a moment to copy the table. Without that, Table knows
// no key, and a node that has just started would search for every series of the requests that were waiting for it.
func (c *Client) Await(ctx context.Context) error {
	if err := c.awaitSettings(ctx); err != nil || c.Table() == placement.Plain || c.lastCopy() != nil {
		return err
	}
	c.hurry() // Rows may have begun just now.
	select {
	case <-c.firstCopy:
	case <-time.After(firstCopyPatience):
	case <-ctx.Done():
	}
	return nil
}

func (c *Client) lastCopy() *placement.Table {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.copied
}

func (c *Client) awaitSettings(ctx context.Context) error {
	for c.shown.Load().Position() == 0 && c.settings().Version == 0 {
		if !sleep.For(ctx, settingsPeriod) {
			return failure.New(failure.Unavailable, "no store has told this node the cluster's settings yet: try again")
		}
	}
	return nil
}

// Ask returns once Table has the deciding shard's answer to each need. Without needs, it returns once Table has all earlier decisions.
func (c *Client) Ask(ctx context.Context, needs []placement.Need) error {
	if err := c.awaitSettings(ctx); err != nil {
		return err
	}
	var r *round
	for {
		c.mu.Lock()
		t, changed := c.Table(), c.changed
		unmet := slices.DeleteFunc(slices.Clone(needs), func(n placement.Need) bool { return n.IsMetBy(t) })
		if len(unmet) == 0 && (len(needs) > 0 || t == placement.Plain) {
			c.mu.Unlock()
			return nil
		}
		if r == nil {
			r = c.next
			r.needs.Add(unmet...)
			c.hurry()
		}
		c.mu.Unlock()
		select {
		case <-changed:
		case <-r.done:
			return r.err
		case <-ctx.Done():
			return unavailable(ctx.Err())
		}
	}
}

func unavailable(err error) error {
	return failure.New(failure.Unavailable, "shard %d has not said where new series go, so try again: %v", settings.DecidingShard, err)
}

func (c *Client) hurry() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Learn has Table show a row that a shard has returned, in the table's epoch, until the deciding shard has been heard.
func (c *Client) Learn(row *placement.Row) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own, _ := c.shown.Load().Row(row.ID); row.Generations() > own.Generations() {
		c.learned[row.ID] = row
		t := c.shown.Load()
		c.show(t.With([]*placement.Row{row}, t.Terms))
		c.hurry()
	}
}

// show needs the lock.
func (c *Client) show(t *placement.Table) {
	c.shown.Store(t)
	c.charge(t.Bytes())
	close(c.changed)
	c.changed = make(chan struct{})
}

// charge needs the lock. Writes cannot do without the table, so memory that is not free now is charged at a later change.
func (c *Client) charge(bytes int64) {
	switch more := bytes - c.charged; {
	case more < 0:
		c.memory.Release(-more)
	case !c.memory.Reserve(more):
		return
	}
	c.charged = bytes
}

// take replaces the copy, unless a follower's is no later.
func (c *Client) take(t *placement.Table, fromLeader bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t == c.copied || c.copied != nil && !fromLeader && (t.Epoch < c.copied.Epoch || t.Position() <= c.copied.Position()) {
		return
	}
	maps.DeleteFunc(c.learned, func(id placement.ID, row *placement.Row) bool {
		own, _ := t.Row(id)
		return t.Epoch != c.shown.Load().Epoch || own.Generations() >= row.Generations()
	})
	if c.copied == nil {
		defer close(c.firstCopy)
	}
	c.copied = t
	if len(c.learned) > 0 {
		t = t.With(slices.Collect(maps.Values(c.learned)), t.Terms)
	}
	c.show(t)
}

func (c *Client) follow(ctx context.Context) {
	ticks := time.NewTicker(followPeriod)
	defer ticks.Stop()
	if c.awaitSettings(ctx) == nil {
		c.hurry()
	}
	for {
		select {
		case <-c.wake:
		case <-ticks.C:
		case <-ctx.Done():
		}
		c.mu.Lock()
		r, copied := c.next, c.copied
		ended := ctx.Err() != nil
		if ended { // Later callers get this round's error.
			c.charge(0)
		} else {
			c.next = newRound()
		}
		needs := slices.Collect(maps.Values(r.needs))
		c.mu.Unlock()
		if c.Table() != placement.Plain {
			if err := cmp.Or(ctx.Err(), c.call(ctx, copied, needs)); err != nil {
				r.err = unavailable(err)
			}
		}
		close(r.done)
		if ended {
			return
		}
	}
}

// call has the leader meet some needs, and brings the copy up to date.
func (c *Client) call(ctx context.Context, copied *placement.Table, needs []placement.Need) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	go c.copyFromFollowers(ctx)
	for first := true; first || len(needs) > 0; first = false {
		var some []*Need
		for ; len(needs) > 0 && len(some) < MostNeeds; needs = needs[1:] {
			some = append(some, protoOf(needs[0]))
		}
		copied, err = fetch(copied, func(request *Request, reply *Reply) error {
			request.Needs, some = some, nil
			return c.askLeader(ctx, request, reply)
		})
		if err != nil {
			return err
		}
		c.take(copied, true)
	}
	return nil
}

func (c *Client) askLeader(ctx context.Context, request *Request, reply *Reply) error {
	for {
		err := c.leaders.Ask(ctx, leader.OwnerIn(c.leaders.Splits.Layout(), settings.DecidingShard), MethodAsk, request, reply)
		if _, split := errors.AsType[leader.SplitError](err); !split { // The table stays with the shard's number.
			return err
		}
	}
}

// copyFromFollowers lets a node write the keys that have rows, while the deciding shard has no leader.
func (c *Client) copyFromFollowers(ctx context.Context) {
	for sleep.For(ctx, copyAfter) {
		for _, store := range c.leaders.Holders(settings.DecidingShard) {
			if ctx.Err() != nil {
				return
			}
			t, err := fetch(c.lastCopy(), func(request *Request, reply *Reply) error {
				ctx, cancel := context.WithTimeout(ctx, copyAfter)
				defer cancel()
				body, err := c.leaders.Peers.Apart(store).Call(ctx, MethodCopy, wire.Marshal(request))
				return cmp.Or(err, wire.Unmarshal(body, reply))
			})
			if err == nil && !c.leaders.Histories.Doubts(settings.DecidingShard, store) {
				c.take(t, false)
			}
		}
	}
}

// fetch returns the table that a replica has, given an earlier one or nil. If that proves to be of another history, it starts from nothing.
func fetch(t *placement.Table, ask func(*Request, *Reply) error) (*placement.Table, error) {
	for t = cmp.Or(t, new(placement.Table)); ; {
		var reply Reply
		err := ask(&Request{Position: t.Position()}, &reply)
		if err != nil {
			return nil, err
		}
		if reply.Change.GetAfter() != t.Position() {
			t = new(placement.Table)
		}
		switch t, err = t.Apply(reply.Change); {
		case err != nil:
			return nil, err
		case t.Position() < reply.Position:
		case t.Sum() == reply.Sum:
			return t, nil
		default:
			t = new(placement.Table)
		}
	}
}
