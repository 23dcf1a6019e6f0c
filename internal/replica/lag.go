package replica

import (
	"sync/atomic"
	"time"
)

// A replica's event loop can turn freely while its machine is far behind: it has a backlog, lacks CPU, or waits for a flush.
// Such a replica would win elections and answer heartbeats, and keep every write waiting.
const (
	// A replica whose work has waited for lagTicks is not fit to lead.
	lagTicks = 4
	// One whose work has waited for busyTicks is not calm. So a burst that slows all replicas alike moves no lead.
	busyTicks = 2
	// A leader whose work has waited for stalledTicks hands over to any replica that is fit, calm or not.
	stalledTicks = 10

	// A store that replays what it has missed keeps to half a core, but goes at least replaySpeed times as fast as the writes came.
	replayShare = 2
	replaySpeed = 4
)

// A lagMeter measures how long a replica's work waits. It notes what there is to do, and counts the ticks until all of that is done.
type lagMeter struct {
	begun, prepared atomic.Uint64 // calls of Preparing, and of what it returns

	commit, preparations uint64 // what it waits for
	waited               int    // ticks
	busyTill, lagsTill   int    // the core's ticks until which it remembers a wait
}

// Preparing notes that the caller has begun to work out a proposal, which ends with done. A leader that is slow at that hands over.
func (g *Group) Preparing() (done func()) {
	g.lag.begun.Add(1)
	began := g.core.host.uptime()
	return func() {
		g.lag.prepared.Add(1)
		g.core.stepTimes.observe(stepPrepare, g.core.host.uptime()-began)
	}
}

// measureLag is called on each tick.
func (g *Group) measureLag() {
	m := &g.lag
	m.waited++
	if g.applied >= min(m.commit, g.log.commit) && m.prepared.Load() >= m.preparations {
		m.commit, m.preparations, m.waited = g.log.commit, m.begun.Load(), 0
	}
	if m.waited >= busyTicks {
		m.busyTill = g.core.ticks + steadyTicks
	}
	if m.waited >= lagTicks {
		m.lagsTill = g.core.ticks + readyTicks
	}
}

// lags reports whether writes would wait for this replica's machine, if it led.
func (g *Group) lags() bool { return g.catchingUp() || g.core.ticks < g.lag.lagsTill }

// paceReplay puts off the machine's next turn, after one that began at some uptime and covered so much of the log's time.
// Unpaced, a zone that returns takes a core for each of its replicas, from whatever else runs on its machines.
func (g *Group) paceReplay(began, covered time.Duration) {
	if !g.replaysAtLeisure() {
		return
	}
	var period time.Duration
	for _, h := range g.core.held() {
		if h.replaysAtLeisure() {
			period += replayShare * (g.core.host.uptime() - began)
		}
	}
	g.replayAt = max(g.replayAt, began) + min(period, covered/replaySpeed)
}

// restsFromReplay leaves a tick of slack, since nothing may wake the loop before the next.
func (g *Group) restsFromReplay() bool {
	return g.replayAt > g.core.host.uptime()+tick && g.replaysAtLeisure()
}

// replaysAtLeisure reports whether the replica is applying old entries that it has missed, while its shard does well without it.
func (g *Group) replaysAtLeisure() bool {
	if g.applied < g.found.index || g.ageOf(g.safeTime) < steadyFor || g.leads() {
		return false
	}
	well, led := 0, false
	for _, name := range g.log.configuration().holders {
		if r := g.recentReport(name); r != nil && r.caughtUp && r.rank.fit() {
			well, led = well+1, led || r.leading
		}
	}
	return well >= 2 && led
}
