package scatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A gather is one job on its way. One goroutine owns it at a time; calls report back
// through its inbox.
type gather struct {
	*Scatterer
	job      Job
	narrow   bool
	account  *budget.Account
	requests *budget.Account // a scope of account, for the large ones

	ctx       context.Context
	cancel    context.CancelFunc
	inbox     inbox
	shards    []*shardJob
	attempts  []*attempt
	done      int // shards
	started   time.Time
	halfway   time.Duration // when half of the shards were done; 0 until then
	overdueAt time.Time     // when an attempt was first hedged for that
	overtaken bool          // a slow attempt has lost to its hedge
	race      *race
	result    Result
}

// A shardJob is one shard's part of a job.
type shardJob struct {
	route
	merger   *transport.Peer // the store to ask first, to gather this shard among others
	attempts []*attempt
	done     bool
	room     [1]*attempt // for attempts
}

// An attempt is one call to one store. It counts whole or not at all.
type attempt struct {
	target
	shards   []*shardJob
	room     [topology.Replicas]*shardJob // for shards
	started  time.Time
	call     transport.Call
	request  []byte // until a reply has told its cost
	hedged   reason // why others were asked in its place, if they were
	recalled bool   // its hedges have been cancelled once
	silent   bool   // at the last check
	givenUp  bool   // it has been silent past all patience
	over     bool
	counted  *atomic.Int64 // see underWay
	err      error         // why it did not cover all its shards
	miss     Miss
	took     time.Duration // for its store's Lag; 0 if it says nothing of that
	price    float64
}

type target struct {
	store *transport.Peer
	merge bool
}

// newGather returns a gather that has not begun.
func (s *Scatterer) newGather(ctx context.Context, job Job, routes []route, account *budget.Account) *gather {
	g := &gather{Scatterer: s, job: job, account: account, requests: account.Scope(), inbox: inbox{account: account, ready: make(chan struct{}, 1)}, race: new(race), started: time.Now(), result: Result{Answer: cardinality.Answer{Settled: pairs.Final}, AsOf: math.MaxInt64}}
	g.ctx, g.cancel = context.WithCancel(ctx)
	shards := make([]shardJob, len(routes))
	g.shards = make([]*shardJob, len(routes))
	for i, r := range routes {
		shards[i].route, shards[i].attempts = r, shards[i].room[:0]
		if job.Pins != nil {
			shards[i].Pin = job.Pins[r.ID]
		}
		g.shards[i] = &shards[i]
	}
	return g
}

// begin asks one replica of each shard.
func (g *gather) begin(calls *transport.Batch) {
	g.started = time.Now()
	g.credit.earn(len(g.shards))
	g.inbox.outcomes = make([]outcome, 0, len(g.shards)/topology.Replicas+1)
	g.askIn(calls, g.shards, first)
	g.beginRace(calls)
}

func (g *gather) beginAlone() {
	var calls transport.Batch
	g.begin(&calls)
	calls.Send()
}

// tooHeavy reports whether a store has found the job too heavy for its class, which ends it everywhere.
func (g *gather) tooHeavy() bool { return !g.job.Ticket.Class.Takes(g.result.Size) }

// run returns once every shard is done, or the job is too heavy, or stuck says so, or with an error that no other
// replica could mend. A store whose health is as bad as giveUp is no longer counted on.
func (g *gather) run(giveUp transport.Health, stuck func() bool) error {
	defer g.end()
	checks := time.NewTimer(firstCheck)
	defer checks.Stop()
	lagChecks := g.firstLagCheck()
	for g.done < len(g.shards) {
		due, lagDue := false, g.race.median.Load() == 0
		select {
		case <-g.inbox.await(g.awaited()):
		case <-checks.C:
			due = true
		case <-lagChecks:
			lagDue = true
		case <-g.ctx.Done():
			return g.ctx.Err()
		}
		for _, o := range g.inbox.take() {
			if err := g.settle(o); err != nil || g.tooHeavy() {
				return err
			}
		}
		if lagDue {
			if again := g.hedgeLagging(); again > 0 {
				lagChecks = time.After(again)
			}
		}
		if due {
			checks.Reset(g.check(giveUp))
			if stuck() {
				return nil
			}
		}
	}
	return nil
}

func (g *gather) end() {
	g.usual[g.job.Ticket.Class].note(g.halfway)
	g.medians[g.job.Ticket.Class].note(g.halfway)
	g.settleCredits()
	g.noteLags()
	defer g.cancel()
	g.inbox.close()
	g.requests.Close()
	for _, a := range g.attempts {
		if !a.over {
			a.uncount() // It is not over, or its shards would be reported as lost.
			a.call.Cancel()
		}
	}
}

// ask finds a new store for each of shards that wants one.
func (g *gather) ask(shards []*shardJob, why reason) {
	if slices.ContainsFunc(shards, (*shardJob).wanting) {
		var calls transport.Batch
		g.askIn(&calls, shards, why)
		calls.Send()
	}
}

func (g *gather) askIn(calls *transport.Batch, shards []*shardJob, why reason) {
	stores := len(shards)/topology.Replicas + 1 // about
	byTarget, room := make(map[target]*attempt, stores), make([]attempt, stores)
	old, now := len(g.attempts), time.Now()
	g.attempts = slices.Grow(g.attempts, stores)
	for _, t := range shards {
		if !t.wanting() {
			continue
		}
		to := g.choose(t)
		if to.store == nil {
			continue
		}
		a := byTarget[to]
		if a == nil {
			if len(room) == 0 {
				room = make([]attempt, stores)
			}
			a, room = &room[0], room[1:]
			a.target, a.started, a.shards = to, now, a.room[:0]
			byTarget[to], g.attempts = a, append(g.attempts, a)
		}
		a.shards, t.attempts, t.merger = append(a.shards, t), append(t.attempts, a), nil
		if to.merge {
			g.preferOwnChoice(t)
		}
	}
	asked := 0
	for _, a := range g.attempts[old:] {
		g.start(calls, a)
		if why != first {
			g.result.Hedges++
		}
		if !a.merge { // the merger counts those
			asked += len(a.shards)
		}
	}
	g.count(why, asked)
}

func (g *gather) count(why reason, shards int) {
	if shards > 0 && !g.job.SizeOnly {
		g.asked.WithLabelValues(string(why)).Add(float64(shards))
	}
}

// choose returns the best store that a shard has not tried, if there is one.
func (g *gather) choose(t *shardJob) target {
	if t.merger != nil {
		return target{store: t.merger, merge: true}
	}
	var best, last target
	first := g.leastBusy(t, g.firstChoice(t))
	for i := range t.stores {
		store := g.candidate(t, first, i)
		switch to := (target{store: store}); {
		case slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.target == to }):
		case store.Doubtful():
			last = cmp.Or(last, to)
		case best.store != nil && i >= t.fit:
		case !g.sheds(store):
			return to
		case best.store == nil || store.Lag.Shed() < best.store.Lag.Shed():
			best = to
		}
	}
	return cmp.Or(best, last)
}

// wanting reports whether the shard is open, and every store that is at work on it has been hedged.
func (t *shardJob) wanting() bool {
	return !t.done && !slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !a.over && a.hedged == "" })
}

// lost reports whether every store has refused the shard or stays silent. ask
// leaves no such shard with a store untried.
//
// A silent store is not waited for if another replica lacks only the pin, since the query can take a new one.
func (t *shardJob) lost() bool {
	awaited := func(a *attempt) bool { return !a.over && !a.givenUp && !(a.silent && t.miss() != NoMiss) }
	return !t.done && !slices.ContainsFunc(t.attempts, awaited)
}

func (g *gather) start(calls *transport.Batch, a *attempt) {
	// Each store gets its own copy of the fragment, which may hold a join's build side.
	if size := int64(len(g.job.Fragment)); size > smallMessage {
		if err := g.requests.Reserve(size); err != nil {
			g.inbox.put(outcome{attempt: a, dropped: err})
			return
		}
	}
	method, request := encodeRequest(g.job, a)
	a.request = request
	if g.narrow {
		a.counted = g.underWay.of(a.store)
		a.counted.Add(1)
	}
	g.result.Fragments++
	g.result.NetworkBytes += int64(len(request))
	a.call = calls.Begin(g.ctx, a.store, method, request, func(reply []byte, err error) {
		g.inbox.put(outcome{attempt: a, came: time.Now(), reply: reply, err: err})
	})
}

// awaited returns how many outcomes are worth waking for: half, and then the rest, until something
// has gone wrong.
func (g *gather) awaited() (n int) {
	if r := g.race; r.stores > 0 && r.median.Load() == 0 && g.result.Hedges == 0 {
		return (r.stores+1)/2 - r.replies
	}
	for _, a := range g.attempts {
		if !a.over && g.result.Hedges == 0 {
			n++
		}
	}
	return max(n, 1)
}

// settle takes in the end of an attempt, and asks others for what it left out.
func (g *gather) settle(o outcome) error {
	defer g.inbox.release(o.reply)
	a := o.attempt
	if a.over {
		return nil // it lost the race
	}
	if o.dropped != nil {
		return o.dropped
	}
	a.finish()
	g.result.NetworkBytes += int64(len(o.reply))
	var r reply
	if a.err = o.err; a.err == nil {
		r, a.err = decodeReply(o.reply)
	}
	if a.err == nil {
		a.request = nil
		g.result.Size, g.result.Delay = max(g.result.Size, r.size), max(g.result.Delay, o.came.Sub(a.started)-r.worked)
		if g.tooHeavy() {
			return nil
		}
		if err := g.merge(a, r); err != nil {
			return err
		}
		if r.shards.Len() > 0 {
			g.finished(a, o.came, r.price.CPU)
			if !a.merge {
				a.store.Crowding.Set(r.crowding, o.came)
			}
		}
	} else if kind := failure.KindOf(a.err); kind == failure.Execution && !a.merge || kind == failure.BadData {
		return a.err // Every replica would say the same, but a merging store may only have less memory than this node.
	}
	g.ask(a.shards, refused)
	return nil
}

func (g *gather) merge(a *attempt, r reply) (err error) {
	g.result.Cost.Add(r.cost)
	if r.problem != "" {
		a.err, a.miss = failure.New(failure.Unavailable, "%s", r.problem), r.miss
	}
	if r.shards.Len() == 0 {
		return nil
	}
	switch {
	case len(r.partial) == 0:
	case g.result.Partial == nil:
		g.result.Partial, err = partial.Decode(r.partial, g.account)
	default:
		err = g.result.Partial.MergeEncoded(r.partial)
	}
	if err != nil {
		return err
	}
	if g.result.Price.Add(r.price); g.result.Count == nil {
		g.result.Count = r.count
	} else if r.count != nil {
		g.result.Count.Add(r.count)
	}
	g.result.AsOf, g.result.Ends = min(g.result.AsOf, r.asOf), append(g.result.Ends, r.ends...)
	g.result.Settled = g.result.Settled.And(r.settled)
	g.result.ReadIndexes.add(r.readIndexes)
	g.result.Summaries.add(r.summaries)
	g.result.Fullest = max(g.result.Fullest, r.fullest, r.price.Series/float64(r.shards.Len()))
	var rivals []*attempt
	for _, t := range a.shards {
		if r.shards.Has(t.ID) {
			t.done = true
			g.done++
			if len(t.attempts) > 1 {
				rivals = append(rivals, t.attempts...)
			}
		}
	}
	if g.halfway == 0 && 2*g.done >= len(g.shards) {
		g.halfway = max(1, time.Since(g.started))
	}
	for _, rival := range rivals {
		g.drop(rival)
	}
	return nil
}

// drop ends an attempt that has lost to another. The store did nothing wrong,
// so it may be asked again for the shards that are still open.
func (g *gather) drop(a *attempt) {
	if a.over {
		return
	}
	a.finish()
	a.call.Cancel()
	if a.hedged != "" {
		a.took = 2 * time.Since(a.started) // a guess
	}
	if a.hedged == slow && !a.merge {
		a.store.Shun()
		g.overtaken = true
	}
	for _, t := range a.shards {
		t.attempts = slices.DeleteFunc(t.attempts, func(b *attempt) bool { return b == a })
	}
	g.ask(a.shards, refused)
}

// StoresBusy says that some shard's replicas, and not this node, had no memory for a job.
type StoresBusy struct{ error }

func (e StoresBusy) Unwrap() error { return e.error }

// shortfall returns nil if the result covers exactly the shards asked for.
func (g *gather) shortfall() error {
	var all, lost topology.ShardSet
	var reasons []string
	var busy, panicked, declined error
	var miss Miss
	for _, t := range g.shards {
		if all.Add(t.ID); !t.lost() {
			continue
		}
		if i := slices.IndexFunc(t.attempts, func(a *attempt) bool { return !a.merge && failure.KindOf(a.err) == failure.Busy }); i >= 0 {
			busy = t.attempts[i].err
			continue
		}
		if slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !a.merge && failure.KindOf(a.err) == failure.Declined }) {
			declined = failure.New(failure.Declined, "no reachable replica of shard %d evaluates this query as this node does (%s): give all nodes the same build",
				t.ID, strings.Join(t.problems(), "; "))
			continue
		}
		if err := t.panicked(); err != nil {
			panicked = err
			continue
		}
		miss = max(miss, t.miss())
		if lost.Add(t.ID); reasons == nil {
			reasons = t.problems()
		}
	}
	switch {
	case miss != NoMiss:
		return PinMissed{feed.Lost(lost, reasons), miss}
	case lost.Len() > 0:
		return feed.Lost(lost, reasons)
	case panicked != nil:
		return panicked
	case busy != nil:
		return StoresBusy{busy}
	case declined != nil:
		return declined
	case !g.result.Shards().Equal(all):
		return errors.New("the merged partial does not cover every shard once")
	}
	return nil
}

// panicked returns the error with which two replicas have panicked, if they have. One alone may be damaged.
func (t *shardJob) panicked() (err error) {
	for _, a := range t.attempts {
		if a.merge || failure.KindOf(a.err) != failure.Panicked {
			continue
		}
		if err != nil {
			return err
		}
		err = a.err
	}
	return nil
}

func (t *shardJob) problems() []string {
	var all []string
	for _, a := range t.attempts {
		switch {
		case a.merge:
		case a.err != nil:
			all = append(all, a.err.Error())
		default:
			all = append(all, fmt.Sprintf("%s is silent", a.store.Name()))
		}
	}
	return all
}
