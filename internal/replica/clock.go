package replica

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// MaxSkew is how far the clock of a replica that serves or stamps can be
	// from that of the nearest other voter.
	MaxSkew = clockTolerance + slowestExchange/2

	clockTolerance  = 2 * time.Second
	slowestExchange = 2 * time.Second // a longer round trip says too little about a clock
)

// A clockReading lets its receiver place the sender's wall clock within one
// round trip, as NTP does.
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

// A peerClock follows a peer's wall clock by our monotonic one. So it keeps
// time while the peer is down, and shows at once if our own wall clock jumps.
type peerClock struct {
	lead  time.Duration // the peer's uptime less ours, late by one trip
	start int64         // the peer's wall clock when our uptime was 0
	known bool
}

func (c *peerClock) reading(wall int64, uptime time.Duration) clockReading {
	return clockReading{wall, uptime, uptime + c.lead}
}

func (c *peerClock) hear(r clockReading, uptime time.Duration) { c.lead = r.uptime - uptime }

func (c *peerClock) compare(r clockReading, uptime time.Duration) {
	if trip := uptime - r.echo; trip.Abs() <= slowestExchange {
		c.start, c.known = r.wall-(uptime-trip/2).Milliseconds(), true
	}
}

// clockAgrees reports whether a reading of our wall clock is close to the
// clocks of at least half the other voters, and so to a majority's.
func (g *Group) clockAgrees(wall int64) bool {
	start, r := wall-g.core.host.uptime().Milliseconds(), g.log.roster()
	var near, far int
	for _, p := range g.core.peers {
		switch {
		case !p.clock.known || !r.holds(p.name):
		case max(p.clock.start-start, start-p.clock.start) <= clockTolerance.Milliseconds():
			near++
		default:
			far++
		}
	}
	return near > 0 && near >= far
}

// stampedAhead reports whether the log's stamps are in the future, which takes
// two wrong clocks. Safe time says nothing until the present has caught up.
func (g *Group) stampedAhead(wall int64) bool { return g.safeTime > wall+2*MaxSkew.Milliseconds() }
