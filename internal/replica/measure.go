package replica

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
)

const measureTicks = int(time.Second / tick)

// A speedMeter measures how fast a replica catches up, and the rate of writes that any catch-up of
// this shard must outrun.
type speedMeter struct {
	meter    transfer.Meter
	progress transfer.Progress
	fetchErr error // of the last attempt, until more arrives
	writes   writeRate
}

// A writeRate is a moving average over about half a minute.
type writeRate struct {
	perSecond float64
	bytes     int // in this second
}

func (w *writeRate) count(bytes int) { w.bytes += bytes }

func (w *writeRate) endSecond() {
	w.perSecond += (float64(w.bytes) - w.perSecond) / 30
	w.bytes = 0
}

// measure brings g.progress up to date, once a second.
func (g *Group) measure() {
	if !g.catchingUp() {
		g.speedMeter = speedMeter{writes: g.writes}
	}
	if g.core.ticks%measureTicks != 0 {
		return
	}
	g.writes.endSecond()
	var p transfer.Progress
	now := g.core.host.uptime()
	switch c, _ := g.core.host.copyOf(g.shard); {
	case !g.catchingUp():
	case g.activity == installing:
		g.meter, p = transfer.Meter{}, transfer.Progress{Stage: transfer.Verifying, Source: c.Source, Copied: c.Size, Size: c.Size}
	case c.Size > 0 && len(g.fetched) == 0:
		p = g.meter.Copying(now, c, g.missedWrites(), g.ageOf(decodeBase(wire.NewDecoder(c.Base)).stamp))
	case g.canReplay() && g.safeTime > 0:
		p = g.meter.Replaying(now, g.source, g.safeTime, g.ageOf(g.safeTime))
	default:
		g.meter = transfer.Meter{}
	}
	if g.meter.Moving() && g.activity != idle {
		g.fetchErr = nil
	}
	if g.fetchErr != nil {
		p.Error = g.fetchErr.Error()
	}
	if p.Stalled && !g.progress.Stalled {
		g.logger.Warn("the replica is not catching up", "progress", p.String())
	}
	g.progress = p
}

// missedWrites returns the bytes of entries a second that Raft does not bring to this replica.
func (g *Group) missedWrites() (perSecond float64) {
	if g.log.exists() && g.outrunAt <= g.log.commit {
		return 0
	}
	for _, p := range g.core.peers {
		if r := g.recentReport(p.name); r != nil {
			perSecond = max(perSecond, float64(r.writeRate))
		}
	}
	return perSecond
}

func (g *Group) ageOf(stamp int64) time.Duration {
	if stamp == 0 || !g.clock.set() { // 0 is a snapshot of a shard's first state, or of a recovered one, which tells nothing of its age
		return 0
	}
	return time.Duration(max(0, g.Now()-stamp)/1000) * time.Second
}
