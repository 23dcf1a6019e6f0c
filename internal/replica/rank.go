package replica

import "slices"

// A rank says how well a replica would lead. Each works out its own, and reports it. Elections (election.go) and
// handovers (handover.go) go by ranks, and health.go has the measurements behind them.
type rank uint8

const (
	// rankUnfit may still win an election, since its log may be the only complete one. It then hands over.
	rankUnfit rank = iota
	// rankLagging has a machine that is behind its log (lag.go).
	rankLagging
	// rankRecovered is well now, but has lately had to leave the lead to others.
	rankRecovered
	// rankBusy and all above it are fit to lead. Its event loop or its machine has been held up within steadyFor, as load does to every store now and then.
	rankBusy
	rankCalm   // neither has been held up for steadyFor
	rankPrompt // nor for promptFor
)

func (r rank) fit() bool { return r >= rankBusy }

// calm reports whether the replica would lead better than one that crawls, whatever was wrong with it before.
func (r rank) calm() bool { return r == rankRecovered || r >= rankCalm }

func (g *Group) rank() rank {
	c := g.core
	able := g.raft != nil && g.sound() && !c.leaving && !c.unreached() && g.clock.set() && g.cutFrom(steadyFor) == ""
	calm := c.holdUps.calmFor(steadyFor) && c.ticks >= g.lag.busyTill && g.machineErr == nil && !g.hasGrayFailure()
	avoids := c.ticks < max(g.avoidLeadTill, g.limpedTill)
	switch {
	case !able || avoids && !calm:
		return rankUnfit
	case g.lags():
		return rankLagging
	case avoids:
		return rankRecovered
	case !calm:
		return rankBusy
	case !c.holdUps.calmFor(promptFor):
		return rankCalm
	}
	return rankPrompt
}

func (g *Group) fitToLead() bool { return g.rank().fit() }

// judgeHealth is called on each tick.
func (g *Group) judgeHealth() {
	g.measureLag()
	g.judgeSluggishness()
	if g.hasGrayFailure() || g.hasSlowDisk() {
		g.avoidLeadTill = g.core.ticks + avoidLeadTicks
	}
}

func (g *Group) avoidLeading() { g.avoidLeadTill = max(g.avoidLeadTill, g.core.ticks+steadyTicks) }

// hasGrayFailure reports whether the links to all other holders are slow, in which case the fault is likely here.
func (g *Group) hasGrayFailure() bool {
	holders := g.log.configuration().holders
	return len(holders) > 0 && !slices.ContainsFunc(holders, func(name string) bool {
		return name != g.core.name && g.core.ticks >= g.core.peer(name).slowTill
	})
}
