// Package admit is a query node's admission control: it decides when work leaves for the stores, and
// which work is refused.
//
// Work waits here, where it is one entry and holds nothing on any store. What is refused is refused before
// the stores have run it, so they spend their time only on work that ends, however much is asked.
//
//	request.go   what is known of the query that work is for
//	admit.go     a fragment's way through the queue
//	start.go     reads begin only as fast as this node has cores for them
//	porch.go     a flood joins a lane without the lock
//	sites.go     fragments for few stores wait apart from those for others
//	window.go    how much of a class may be on the stores at once, by their delay
//	review.go    what is done every few milliseconds while work waits
//	order.go     who goes next
//	refuse.go    who is refused
//	unwanted.go  work whose clients have gone
//	pause.go     a pause of this node is no overload
package admit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/load"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// A Queue has a lane for each class of read, one for this node's memory, and four for its cores. It is safe for concurrent use.
type Queue struct {
	// PutOff, unless it is nil, tells the stores that nobody waits for a ticket's jobs. It must not block.
	PutOff func(scatter.Ticket)
	// ShortOfCores, unless it is nil, reports whether many goroutines wait for a core just now.
	ShortOfCores func() bool

	crowd         func() int
	processorTime func() time.Duration // of this process
	yield         func()               // runtime.Gosched, but for tests
	pressed       atomic.Int64         // when a standing queue was last found long, in Unix nanoseconds
	pressedAwake  atomic.Int64         // likewise, but not just after a pause
	readAt        atomic.Int64         // when a read last asked to begin, likewise
	gaveWay       prometheus.Counter

	mu        sync.Mutex
	lanes     [rowsLane + 1]lane
	sites     map[Site][]lane // but for Everywhere
	reviewing bool            // review is due
	// In the latest spell between these, some request was always being held up by others.
	fullFrom, fullTill time.Time
	peerRefusedAt      time.Time
	awakeAt, wokeAt    time.Time     // when WatchForPauses last ran, and last found that it had not
	usedWhenAwake      time.Duration // processorTime at awakeAt
}

const (
	memoryLane = scatter.Classes + iota
	startLane
	quickStartLane
	replyLane
	rowsLane
)

// shortBounds has each lane's bound in an overload.
var shortBounds = [rowsLane + 1]time.Duration{
	scatter.Rule: usualBound, scatter.Refresh: usualBound, quickStartLane: usualBound, // these are refused last
	scatter.Light:     750 * time.Millisecond, // a heavy read of a new shape waits here first, and must still be refused in time
	scatter.LargeRule: pressedWait, scatter.Heavy: pressedWait, scatter.Heavier: pressedWait, scatter.Heaviest: pressedWait, memoryLane: pressedWait,
	startLane: 500 * time.Millisecond, // so that a later lane can still refuse in time
	replyLane: 500 * time.Millisecond, // each reply holds its result meanwhile
	rowsLane:  500 * time.Millisecond,
}

// ruleHeadStart lets a rule pass what the stores have begun in its class.
const ruleHeadStart = time.Hour

type lane struct {
	class scatter.Class
	name  string
	short time.Duration // its bound in an overload
	window
	pace     pace
	running  int64 // the weight of the groups that have left and not ended
	rules    int   // those of them that left for a rule
	waiting  []*group
	joinable map[any]*group // the groups that have not ended, by their rows and by their requests
	clients  turns
	tenants  turns
	since    time.Time // some group has been waiting
	ticket   int64     // of the last group that left
	yielding bool      // to more urgent work
	overload overload

	concession concession
	porch      *porch

	lateAt        time.Time // see isLate
	waitingBeside int       // at the other late sites

	unwanted        []*group // these wait too
	unwantedRunning *group

	busy, refused prometheus.Counter
	countedAt     time.Time // of the last review that has added to busy
}

// isForStores reports whether l is that of a class, and not of something on this node.
func (l *lane) isForStores() bool { return l.class < scatter.Classes }

// isNewWork reports whether l gives way to light instant queries and to the refreshes of cached panels.
func (l *lane) isNewWork() bool { return l.isForStores() && l.class >= scatter.Light }

// A group is fragments that leave together and count as one: those of one request, which are of no use
// without each other, and those that read the same rows, which then share a pass.
type group struct {
	members   []*Request // of the fragments
	fragments int        // that have not ended
	keys      []any      // in joinable
	weight    int64
	entered   time.Time
	decided   chan struct{}
	ticket    int64 // once it has left
	forRule   bool  // it had one when it left
	err       error // once it is refused
	delay     time.Duration
	rank      time.Time
	behind    *group // the one before it on a porch
}

// takesMore reports whether another fragment may join g. One that comes just after g has left follows
// it at once. Otherwise an idle node would send the first of two such fragments alone.
func (g *group) takesMore() bool {
	const followWithin = 20 * time.Millisecond
	return g.err == nil && g.fragments < scatter.LargestPass && (g.ticket == 0 || time.Since(time.Unix(0, g.ticket)) < followWithin)
}

// New returns a queue that lets large stages have so many bytes of memory at once. crowd says
// for how many missing panels several requests are waiting, which tells a cold cache from a surge.
func New(memory int64, crowd func() int, registerer prometheus.Registerer) *Queue {
	q := &Queue{crowd: crowd, sites: map[Site][]lane{}, processorTime: monotonic.ProcessorTime, yield: runtime.Gosched}
	q.gaveWay = promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "fanout_admission_gave_way_total", Help: "Times that reads were held back because writes were waiting for this node's cores."})
	for i := range q.lanes {
		l := &q.lanes[i]
		l.init(scatter.Class(i))
		metrics := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"class": l.name}, registerer))
		l.refused = metrics.NewCounter(prometheus.CounterOpts{Name: "fanout_admission_refused_total", Help: "Reads that were refused with 429."})
		l.busy = metrics.NewCounter(prometheus.CounterOpts{Name: "fanout_admission_full_seconds_total", Help: "Time during which reads were waiting for room."})
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanout_admission_wait_seconds", Help: "How long the last read that waits is expected to."}, func() float64 {
			q.mu.Lock()
			defer q.mu.Unlock()
			longest := 0.0
			for lanes := range q.bySite() {
				if i < len(lanes) {
					longest = max(longest, float64(len(lanes[i].waiting))/lanes[i].rate(time.Now()))
				}
			}
			return longest
		})
	}
	q.lanes[memoryLane].size = float64(memory)
	return q
}

func (l *lane) init(class scatter.Class) {
	l.class, l.short, l.joinable, l.porch = class, shortBounds[class], map[any]*group{}, new(porch)
	l.clients = turns{(*Request).client, map[party]time.Time{}}
	l.tenants = turns{(*Request).tenant, map[party]time.Time{}}
	switch class {
	case memoryLane:
		l.name = "memory"
	case startLane:
		l.name, l.size = "start", float64(startsPerCore*load.Cores())
	case quickStartLane:
		l.name, l.size = "quick-start", float64(startsPerCore*load.Cores())
	case replyLane:
		l.name, l.size = "reply", float64(load.Cores()/2)
	case rowsLane:
		l.name, l.size = "rows", float64(load.Cores()/2)
	default:
		l.name, l.window, l.size = class.String(), windows[class], windows[class].least
	}
}

// PressedWithin reports whether the stores have had no room to spare at some time in the last d.
func (q *Queue) PressedWithin(d time.Duration) bool {
	return time.Since(time.Unix(0, q.pressed.Load())) < d
}

// FullWithin reports whether any request has been held up by others, here or on a node that computes for this one, at some time in the last d.
func (q *Queue) FullWithin(d time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.fullTill) < d || time.Since(q.peerRefusedAt) < d
}

// HasRoom reports whether nothing has lately been held up in this node's own queues.
func (q *Queue) HasRoom() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.fullTill) >= standsAfter && !q.PressedWithin(OverloadMemory)
}

// PeerRefused says that another query node has refused to compute for this one.
func (q *Queue) PeerRefused() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.peerRefusedAt = time.Now()
}

// Overloaded reports whether other work explains why a request that arrived at some time has had no answer.
func (q *Queue) Overloaded(arrived time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	full := min(q.fullTill.Sub(q.fullFrom), q.fullTill.Sub(arrived))
	return q.PressedWithin(OverloadMemory) || time.Since(q.peerRefusedAt) < OverloadMemory || full > time.Since(arrived)/2
}

// Admit waits until a fragment may leave, or fails with failure.Shed. rows is equal for fragments that can
// share a pass, or nil. The caller must call done, with the delay of the stores' replies or else 0.
func (q *Queue) Admit(ctx context.Context, r *Request, site Site, class scatter.Class, rows any) (_ scatter.Ticket, done func(delay time.Duration), _ error) {
	if r.Rule && class == scatter.Rule { // the ruler bounds these itself
		return scatter.Ticket{Class: class, Admitted: time.Now().UnixNano()}, func(time.Duration) {}, nil
	}
	q.mu.Lock()
	l := &q.at(site)[class]
	q.mu.Unlock()
	if class == scatter.Heaviest && r.Refused.Load() && !r.Begun.Load() { // Its owner would read those rows again for the next query.
		return scatter.Ticket{}, nil, l.errNoRoom(r)
	}
	g, err := q.await(ctx, l, r, rows, r)
	if err != nil {
		return scatter.Ticket{}, nil, err
	}
	ticket := scatter.Ticket{Class: class, Admitted: g.ticket, Cold: q.isCold()}
	switch { // None of these changes its zone.
	case r.Rule:
		ticket.Admitted -= int64(ruleHeadStart)
	case r.Unwanted():
		ticket = ticket.PutOff()
	case class >= scatter.Heavy && q.PutOff != nil:
		q.watchForAbandonment(l, g)
	}
	r.onStores.Add(1)
	return ticket, func(delay time.Duration) {
		q.leave(l, g, r, delay)
		r.onStores.Add(-1)
	}, nil
}

// Spread says how many zones the next heavy read may go to. A window opens only when a read ends, which would leave
// the other zones idle until then. So each heavy class's window that is not in use gets a place for each zone.
func (q *Queue) Spread(site Site, zones int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for class := scatter.Heavy; class < scatter.Classes; class++ {
		l := &q.at(site)[class]
		if l.idle = float64(zones); l.running == 0 && len(l.waiting) == 0 {
			l.size = max(l.size, l.idle)
		}
	}
}

// ShortOfMemory says that a fragment has found no memory, on a store or here. The windows of its site halve, as TCP's does on a loss.
// That alone does not say that the stores are pressed: the queues will, if they then get long.
func (q *Queue) ShortOfMemory(site Site) {
	q.mu.Lock()
	defer q.mu.Unlock()
	halve(q.at(site))
}

// AwaitMemory waits until a large stage, or one of its tasks, can expect to find so many bytes. Without
// that, they would all begin, and all run out of memory. The caller must call done.
func (q *Queue) AwaitMemory(ctx context.Context, r *Request, bytes int64) (done func(), _ error) {
	return q.hold(ctx, &q.lanes[memoryLane], r, bytes)
}

// AwaitCore waits until a client's reply may be encoded. Replies and shared rows
// get half of the cores, so that the node keeps up with writes, rules and the feed. The caller must call done.
func (q *Queue) AwaitCore(ctx context.Context, tenants tenant.Scope, client string) (done func(), _ error) {
	return q.awaitCore(ctx, &Request{Tenants: tenants, Client: client, Arrived: time.Now()}, func() {})
}

// AwaitCoreForRows is AwaitCore for an operator over shared rows. Only a few of those wait among the replies, so
// the crowd of an incident queues and is refused by itself.
func (q *Queue) AwaitCoreForRows(ctx context.Context, tenants tenant.Scope, client string) (done func(), _ error) {
	r := &Request{Tenants: tenants, Client: client, Arrived: time.Now()}
	leave, err := q.hold(ctx, &q.lanes[rowsLane], r, 1)
	if err != nil {
		return nil, err
	}
	return q.awaitCore(ctx, r, leave)
}

// awaitCore calls ended when r no longer has a core, or waits for one.
func (q *Queue) awaitCore(ctx context.Context, r *Request, ended func()) (done func(), _ error) {
	const longest = 50 * time.Millisecond // after which a large reply no longer holds up the others
	free, err := q.hold(ctx, &q.lanes[replyLane], r, 1)
	if err != nil {
		ended()
		return nil, err
	}
	leave := func() {
		free()
		ended()
	}
	timer := time.AfterFunc(longest, leave)
	return func() {
		if timer.Stop() {
			leave()
		}
	}, nil
}

// CoreWaiters returns how many wait in AwaitCore and AwaitCoreForRows.
func (q *Queue) CoreWaiters() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.lanes[replyLane].waiting) + len(q.lanes[rowsLane].waiting)
}

// hold is await for work on this node, which joins no other's group.
func (q *Queue) hold(ctx context.Context, l *lane, r *Request, weight int64) (done func(), _ error) {
	g := &group{members: []*Request{r}, fragments: 1, weight: weight, entered: time.Now(), decided: make(chan struct{})}
	if open := l.porch.open.Load(); !open || !l.porch.add(g) {
		q.mu.Lock()
		q.noteProgress()
		if l.letIn(); !open {
			l.enter(g, false)
		}
		q.moveOn(l)
		q.mu.Unlock()
	}
	select {
	case <-g.decided:
		if g.err != nil {
			return nil, g.err
		}
		return func() { q.leave(l, g, r, 0) }, nil
	case <-ctx.Done():
		q.leave(l, g, r, 0)
		return nil, ctx.Err()
	}
}

// moveOn follows an arrival in a lane. The caller holds mu.
func (q *Queue) moveOn(l *lane) {
	l.release()
	if len(l.waiting)+len(l.unwanted) > 0 && !q.reviewing {
		q.reviewing = true
		time.AfterFunc(reviewEvery, q.review)
	}
}

// await adds r to a group that has one of the keys, or to a new one, and waits until that is decided.
// Unless it fails, the caller must leave the group.
func (q *Queue) await(ctx context.Context, l *lane, r *Request, keys ...any) (_ *group, err error) {
	q.mu.Lock()
	q.noteProgress()
	var g *group
	for _, key := range keys {
		if other := l.joinable[key]; g == nil && other != nil && other.takesMore() {
			g = other
		}
	}
	if g == nil {
		g = &group{weight: 1, entered: time.Now(), decided: make(chan struct{})}
		l.enter(g, r.Unwanted())
	}
	g.members = append(g.members, r)
	g.fragments++
	for _, key := range keys {
		// One that follows a group brings no others: they have not waited, and share no pass with it.
		if key != nil && g.ticket == 0 {
			l.joinable[key], g.keys = g, append(g.keys, key)
		}
	}
	q.moveOn(l)
	q.mu.Unlock()
	select {
	case <-g.decided:
		err = g.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		q.leave(l, g, r, 0)
	}
	return g, err
}

func (l *lane) enter(g *group, unwanted bool) {
	if unwanted && l.isForStores() {
		l.unwanted = append(l.unwanted, g)
		return
	}
	if len(l.waiting) == 0 {
		l.since = g.entered
	}
	l.waiting = append(l.waiting, g)
}

// release lets groups leave while the window has room for them. One may always leave if none is
// running, and a rule if no other rule is.
func (l *lane) release() {
	for len(l.waiting) > 0 && (l.running == 0 || float64(l.running+l.waiting[0].weight) <= l.size*l.concession.share() || l.isForStores() && l.rules == 0 && l.waiting[0].hasRule()) {
		g, now := l.waiting[0], time.Now()
		if l.yielding && now.Sub(time.Unix(0, l.ticket)) < trickle && !g.hasRule() {
			return
		}
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		l.tick(now, l.running > 0)
		if l.running == 0 {
			l.resume(now)
		}
		l.running += g.weight
		if g.forRule = g.hasRule(); g.forRule {
			l.rules++
		}
		if len(l.waiting) > 0 {
			l.clients.serve(g, now)
			l.tenants.serve(g, now)
		}
		if now.Sub(g.entered) > l.short {
			for _, r := range g.members {
				r.heldUpIn = l
			}
		}
		l.ticket = l.send(g, now)
	}
	l.releaseUnwanted()
}

func (l *lane) send(g *group, now time.Time) (ticket int64) {
	g.ticket = scatter.NextAdmitted(l.ticket, now)
	g.decide(nil)
	return g.ticket
}

func (g *group) decide(err error) {
	g.err = err
	close(g.decided)
}

// leave takes one of r's fragments out of its group, which ends with its last.
func (q *Queue) leave(l *lane, g *group, r *Request, delay time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l.letIn()
	i := slices.Index(g.members, r)
	g.members = slices.Delete(g.members, i, i+1)
	g.delay = max(g.delay, delay)
	g.fragments--
	if g.fragments > 0 {
		return
	}
	for _, key := range g.keys {
		if l.joinable[key] == g {
			delete(l.joinable, key)
		}
	}
	switch {
	case g.err != nil:
	case g.ticket == 0:
		l.waiting = slices.DeleteFunc(l.waiting, func(other *group) bool { return other == g })
		l.unwanted = slices.DeleteFunc(l.unwanted, func(other *group) bool { return other == g })
	case g == l.unwantedRunning:
		l.unwantedRunning = nil
	default:
		l.running -= g.weight
		if g.forRule {
			l.rules--
		}
		l.ended(time.Now(), g.delay, len(l.waiting) > 0)
		q.noteDelay(l, g.delay, time.Now())
		if l.class == scatter.Heaviest {
			l.pace.ended(g, time.Now())
			if g.delay > l.short/2 { // The stores' queue has other query nodes' reads, and this window can close no further.
				l.overload.extend(l.overloadEnd(time.Now()))
			}
		}
	}
	l.release()
}
