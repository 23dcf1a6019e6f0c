package replica

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Each shard has a clock of its own, which stamps its log. A replica runs that
// clock on its monotonic one, so no jump of a wall clock can move it.
//
//   - A replica that starts takes the shard's time from a peer. Only if none has it,
//     as after a restart of all three, is it set from wall clocks, and then never past
//     the copy that a query node has kept running.
//   - A process whose monotonic clock leaps takes the time afresh in the same way.
//   - Followers track the leader's time, so that it carries over to the next leader.
//   - The leader slews it towards the holders' median wall clock, which corrects
//     drift. It does not follow a jump, since it cannot tell a fault from a
//     correction. An operator can, as far as the wall clocks (AdvanceClock).
//
// A clock is stored as its origin: the Unix time that it showed, or would have shown, when this
// process's uptime was 0. Its reading is the origin plus the uptime.
const (
	// MaxSkew is how far a shard's clock is from the true time, if most of the
	// wall clocks were right when it was set.
	MaxSkew = clockTolerance + slowestExchange/2
	// MaxDrift is the largest distance from the wall clocks that is slewed away.
	MaxDrift = 5 * time.Second

	slewPerTick     = tick / 100
	clockTolerance  = 2 * time.Second // between the wall clocks from which a shard's is set
	slowestExchange = 2 * time.Second // a longer round trip says too little about a clock
	// witnessTicks is how long a clock that is to be set from wall clocks waits for word of all of them.
	witnessTicks = int(2 * time.Second / tick)
)

// A clockReading lets its receiver place the sender's clocks within one round trip, as NTP does.
type clockReading struct {
	wall   int64         // Unix ms
	uptime time.Duration // the sender's
	echo   time.Duration // the receiver's last reading of uptime, plus the time since it arrived
}

func (r clockReading) encode(e *wire.Encoder) {
	e.Varint(r.wall)
	e.Varint(int64(r.uptime))
	e.Varint(int64(r.echo))
}

func decodeClockReading(d *wire.Decoder) clockReading {
	return clockReading{d.Varint(), time.Duration(d.Varint()), time.Duration(d.Varint())}
}

// A peerClock relates the clocks of a peer's process to our uptime.
type peerClock struct {
	lastLead time.Duration // the peer's uptime less ours, too small by the delay of its last message

	// The rest is from the last exchange that was quick enough.
	known      bool
	lead, trip time.Duration // the peer's uptime less ours is between lead and lead+trip
	wall       time.Duration // the origin of its wall clock
}

func (c *peerClock) reading(wall int64, uptime time.Duration) clockReading {
	return clockReading{wall, uptime, uptime + c.lastLead}
}

func (c *peerClock) hear(r clockReading, uptime time.Duration) { c.lastLead = r.uptime - uptime }

func (c *peerClock) compare(r clockReading, uptime time.Duration) {
	if trip := uptime - r.echo; trip.Abs() <= slowestExchange {
		c.known, c.lead, c.trip = true, r.uptime-uptime, max(trip, 0)
		c.wall = originOf(r.wall, uptime-trip/2)
	}
}

// originOf returns the origin of a clock that shows a time, in Unix ms, at an uptime.
func originOf(shows int64, uptime time.Duration) time.Duration {
	return time.Duration(shows)*time.Millisecond - uptime
}

// queryClocks has what each query node last said of the time. Any goroutine may use it.
type queryClocks struct {
	mu     sync.Mutex
	byNode map[string]queryClock
}

// A queryClock has the origins of a query node's wall clock, and of its running copy of the shards'
// clock. The second is 0 if it has none. Both are too early by the delay of its call.
type queryClock struct{ wall, shards time.Duration }

// hearClocks notes a query node's clocks, in Unix ms. It may be called from any goroutine.
func (c *core) hearClocks(from string, wall, shards int64) {
	uptime := c.host.uptime()
	heard := queryClock{wall: originOf(wall, uptime)}
	if shards != 0 {
		heard.shards = originOf(shards, uptime)
	}
	c.queryClocks.mu.Lock()
	defer c.queryClocks.mu.Unlock()
	if c.queryClocks.byNode == nil {
		c.queryClocks.byNode = map[string]queryClock{}
	}
	c.queryClocks.byNode[from] = heard
}

// of returns the clocks of a topology's query nodes, and how many of those have not called.
func (q *queryClocks) of(t *topology.Topology) (heard []queryClock, silent int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, node := range t.WithRole(topology.Query) {
		if c, ok := q.byNode[node.Name]; ok {
			heard = append(heard, c)
		} else {
			silent++
		}
	}
	return heard, silent
}

// noticeLeap forgets all clocks if the uptime has made a stride that the wall clock has not, as after
// a faulty move of a virtual machine. A stamp cannot be taken back, and followers would track it.
func (c *core) noticeLeap() {
	uptime, wall := c.host.uptime(), c.host.now()
	stride := uptime - c.looked.uptime
	leapt := c.looked.wall != 0 && stride > MaxDrift && stride-time.Duration(wall-c.looked.wall)*time.Millisecond > MaxDrift
	if c.looked = (clockReading{wall: wall, uptime: uptime}); !leapt {
		return
	}
	c.logger.Warn("the monotonic clock has leapt, so the shards' time is taken afresh", "by", stride)
	for _, p := range c.peers {
		p.clock, p.owed = peerClock{}, true
	}
	for _, g := range c.held() {
		g.clock.origin.Store(0)
		g.clock.waitingSince = 0
	}
	c.queryClocks.mu.Lock()
	defer c.queryClocks.mu.Unlock()
	clear(c.queryClocks.byNode)
}

// A shardClock is one replica's copy of its shard's clock.
type shardClock struct {
	origin    atomic.Int64 // 0 until it is set; only the core's goroutine changes it
	confirmed atomic.Int64 // a time that has passed, on an operator's word

	waitingSince int // the tick from which it could have been set from wall clocks, or 0
}

func (c *shardClock) set() bool          { return c.get() != 0 }
func (c *shardClock) get() time.Duration { return time.Duration(c.origin.Load()) }

// Now returns the shard's time in Unix ms. It means nothing unless the replica serves.
func (g *Group) Now() int64 { return (g.clock.get() + g.core.host.uptime()).Milliseconds() }

// AdvanceClock moves the shard's clock forward to a time that is known to have passed, unless it is there already.
// The caller has checked that time against the wall clocks.
func (g *Group) AdvanceClock(to int64) {
	if to > g.clock.confirmed.Load() {
		g.clock.confirmed.Store(to)
	}
}

// keepTime sets the clock if it can, and otherwise corrects it by one tick's worth.
func (g *Group) keepTime() {
	origin := g.clock.get()
	switch leader := g.core.peerByID(g.leader); {
	case origin == 0:
		if origin = g.firstOrigin(); origin == 0 {
			return
		}
		g.clock.origin.Store(int64(origin))
		if g.clock.waitingSince != 0 && g.leader == raft.None {
			g.campaignIn(0) // in its own turn, now that it is fit
		}
	case g.leads():
		if offset := g.wallOffset(); offset.Abs() <= MaxDrift {
			origin += min(max(offset, -slewPerTick), slewPerTick)
		}
	case leader != nil && leader.clock.known:
		if r := g.recentReport(leader.name); r != nil && r.clock != 0 {
			// It moves no further than it must, so that a slow message cannot distort it.
			earliest := r.clock + leader.clock.lead
			origin = min(max(origin, earliest), earliest+leader.clock.trip)
		}
	}
	g.clock.origin.Store(int64(origin))
	g.clock.pass(max(g.log.baseAt(g.log.last().index).stamp, g.clock.confirmed.Load()), g.core.host.uptime())
}

// pass makes the clock show at least t, at an uptime.
func (c *shardClock) pass(t int64, uptime time.Duration) {
	c.origin.Store(int64(max(c.get(), originOf(t, uptime))))
}

// firstOrigin returns the origin for a clock that is not set, or 0 if it must wait.
func (g *Group) firstOrigin() time.Duration {
	running := false
	for _, p := range g.core.peers {
		if r := p.reports[g.shard]; r != nil && r.clock != 0 {
			if p.clock.known {
				return r.clock + p.clock.lead
			}
			running = running || g.core.hears(p)
		}
	}
	if running || g.phase != joined {
		return 0
	}
	if g.clock.waitingSince == 0 {
		g.clock.waitingSince = g.core.ticks
	}
	walls, silentStores := g.core.wallOrigins(g.newestConfiguration().holders)
	queries, silentQueries := g.core.queryClocks.of(g.core.topology)
	byStores := agreedOrigin(walls)
	origin := heldBack(byStores, walls, queries)
	// A call that was held up makes a clock seem slow, so an objection too waits for the next.
	if (len(silentStores)+silentQueries > 0 || origin != byStores) && g.clock.awaitsWitnesses(g.core.ticks) {
		return 0
	}
	return origin
}

// awaitsWitnesses reports whether the clock is about to be set. Until then no replica is fit to lead, so
// an election would go to any of them.
func (c *shardClock) awaitsWitnesses(ticks int) bool {
	return !c.set() && c.waitingSince != 0 && ticks < c.waitingSince+witnessTicks
}

// heldBack returns origin, unless query nodes bear witness to an earlier time: by seconding a store's
// wall clock, or by their running copies. A clock that is set too early only delays the seal and expiry,
// until an operator confirms the gap. One that is set too late refuses current samples for good.
func heldBack(origin time.Duration, walls []time.Duration, queries []queryClock) time.Duration {
	for _, q := range queries {
		for _, wall := range walls {
			if (wall-q.wall).Abs() <= clockTolerance && wall < origin-MaxDrift {
				origin = wall
			}
		}
		if q.shards != 0 && q.shards < origin-MaxDrift {
			origin = q.shards
		}
	}
	return origin
}

// agreedOrigin believes no single wall clock: it takes two that agree, or else returns 0.
func agreedOrigin(walls []time.Duration) time.Duration {
	slices.Sort(walls)
	for i := 1; i < len(walls); i++ {
		if walls[i]-walls[i-1] <= clockTolerance {
			return walls[max(i-1, min(i, (len(walls)-1)/2))] // of these two, the nearer to the median
		}
	}
	return 0
}

// wallOrigins returns the origins of the holders' wall clocks. Those of silent holders are as last heard, or else the latest possible.
func (c *core) wallOrigins(holders []string) (origins, silent []time.Duration) {
	for _, name := range holders {
		switch i, met := findPeer(c.peers, name); {
		case name == c.name:
			origins = append(origins, originOf(c.host.now(), c.host.uptime()))
		case !met || !c.peers[i].clock.known:
			silent = append(silent, math.MaxInt64)
		case c.hears(c.peers[i]):
			origins = append(origins, c.peers[i].clock.wall)
		default:
			silent = append(silent, c.peers[i].clock.wall)
		}
	}
	return origins, silent
}

// wallOffset returns how far the holders' median wall clock is ahead of the shard's clock. A tie goes to the shard's clock.
//
// A silent holder counts as agreeing with the shard's clock, unless it was last heard to be behind that. Otherwise
// one entry from a leader that hears nobody would move the seal to a shard's clock that is known to be ahead.
func (g *Group) wallOffset() time.Duration {
	own := g.clock.get()
	origins, silent := g.core.wallOrigins(g.newestConfiguration().holders)
	for _, last := range silent {
		origins = append(origins, min(own, last))
	}
	if len(origins) == 0 {
		return 0
	}
	slices.Sort(origins)
	return min(max(own, origins[(len(origins)-1)/2]), origins[len(origins)/2]) - own
}

// stamp returns a proposal with its stamp and its wall clock offset. The replica must lead, and its clock must be set.
func (g *Group) stamp() proposal {
	g.clock.pass(g.lastStamp, g.core.host.uptime())
	stamp := max(g.lastStamp, (g.clock.get() + g.core.looked.uptime).Milliseconds()) // the reading that noticeLeap has checked
	return proposal{stamp: stamp, previous: g.lastStamp, wallOffset: g.wallOffset().Milliseconds()}
}
