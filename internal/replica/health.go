package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A store that is only partly there is judged against its peers, and not by its own word. It leaves
// the lead to one that hears more holders than it does, or whose event loop turns while its own is held up.
const (
	// stuckAfter is how long the event loop may stand still, as on a disk that hangs, before what it
	// last published is out of date. By then the peers have chosen another leader.
	stuckAfter = 2 * time.Second
	// A store limps if, within limpWindow, its loop is held up twice for longHoldUp. A write needs
	// several turns of the loop, and so takes seconds.
	longHoldUp, limpWindow = 600 * time.Millisecond, 3 * time.Second
	// A store crawls if its loop has lost this much time in hold-ups of any length, without once running
	// freely for breath, which is enough for a write. A few chance stalls in a row do that too, on a disk that often stalls.
	// A run that began after a calm, or has lasted for stuttering, is no chance. Then a peer need only have been calm for steadyFor.
	crawling, breath = 1500 * time.Millisecond, tick / 2
	stuttering       = 2400 * time.Millisecond
	// trialTime is the longest that a new leader may take to acknowledge a write, before it gives way for being held up.
	trialTime = 4 * time.Second
	// A leader that has run freely for so long is not slowed by leading.
	freeFor = time.Second
	// A store is prompt if it has not been held up at all for promptFor. Load holds up all stores, each now and then.
	promptFor = 20 * time.Second
)

// holdUps notes when the event loop was held up. Times are core.uptime's, and 0 for never.
type holdUps struct {
	lookedAt time.Duration
	lastAt   time.Duration    // the end of the last that a peer should know of
	longAt   [2]time.Duration // the ends of the last two long ones, the later first
	// lost is the time beyond a tick, summed over the run of hold-ups that has gone on from lostFrom until lostAt.
	lost, lostFrom, lostAt time.Duration
	sudden                 bool // the loop had been calm for steadyFor when that run began
}

// look is called in each round, of which there is one for each sync, and at least one for each tick.
func (h *holdUps) look(now time.Duration) {
	gap := now - cmp.Or(h.lookedAt, now)
	h.lookedAt = now
	if gap > tick+tick/4 { // no timer is exact
		if h.lost == 0 {
			h.lostFrom, h.sudden = now-gap, h.calmFor(steadyFor+gap)
		}
		h.lost, h.lostAt = h.lost+min(gap, longHoldUp)-tick, now // one pause is no run, however long
	} else if now-h.lostAt >= breath {
		h.lost = 0
	}
	if gap > SlowSync || h.lost > crawling/slowFactor {
		h.lastAt = now
	}
	if gap >= longHoldUp {
		h.longAt = [2]time.Duration{now, h.longAt[0]}
	}
}

func (h *holdUps) limps() bool  { return h.longAt[1] != 0 && h.lookedAt-h.longAt[1] < limpWindow }
func (h *holdUps) crawls() bool { return h.lost >= crawling }
func (h *holdUps) stutters() bool {
	return h.crawls() && (h.sudden || h.lostAt-h.lostFrom >= stuttering)
}
func (h *holdUps) calmFor(d time.Duration) bool { return h.lastAt == 0 || h.lookedAt-h.lastAt >= d }

// crawls reports whether this store crawls, unless it has each time done so from the moment that it took the lead.
// Then the lead is the cause, and would slow the next store too.
func (g *Group) crawls() bool { return g.core.holdUps.crawls() && (g.heavyLeads < 2 || !g.leads()) }

// giveWayIfLimping acts if this store keeps being held up, while a voter that is not could lead. It waits
// for no tick, and makes no handover, since each turn of the loop costs writes a second.
func (g *Group) giveWayIfLimping() {
	h := &g.core.holdUps
	if g.leadsThisTerm() && g.led >= int(freeFor/tick) && h.lookedAt-h.lostAt >= freeFor {
		g.heavyLeads = 0
	}
	// Once the lead has proved to be the cause, the store stops avoiding it. Its ticks are slow, so it would hand over to a peer whose time had run out sooner.
	if h.crawls() && !g.crawls() && !h.limps() {
		g.limpedTill = 0
	}
	if !h.limps() && !g.crawls() || !slices.ContainsFunc(g.log.configuration().voters, g.wouldNotLimp) {
		return
	}
	if g.isOnTrial() || g.leads() && g.core.pausesSyncs() { // The latter has writes that are about to be acknowledged.
		return
	}
	g.limpedTill = g.core.ticks + avoidLeadTicks
	if g.leads() {
		g.logger.Info("stepping down, since this store keeps being held up")
		g.restsTill = g.core.ticks + restTicks
		g.stopRaft()
	}
}

// isOnTrial reports whether this replica has just taken the lead, and has yet to acknowledge a write. If the lead itself is what slows
// each store, one after another would give way before that. One that is really sick is replaced by its followers meanwhile.
func (g *Group) isOnTrial() bool {
	return g.leadsThisTerm() && g.servedIn != g.leaderTerm && g.core.host.uptime()-g.ledSince < trialTime
}

// wouldNotLimp reports whether a voter would do better, and could be elected in this store's place.
func (g *Group) wouldNotLimp(name string) bool {
	r := g.reportOf(name)
	if r == nil || !r.caughtUp || g.core.unheardFor(name) >= longHoldUp { // What held this store up may since have reached that one too.
		return false
	}
	if better := r.rank == rankPrompt || r.rank.calm() && g.crawls() && g.core.holdUps.stutters(); !better {
		return false
	}
	// One that has not answered this leader may lack the end of its log. Then only this store can be
	// elected, and it would step down each time before it had sent that.
	return !g.leads() || g.leadsThisTerm() && g.keepsUp(name)
}

// couldLead reports whether some other voter is fit to lead, and better at it.
func (g *Group) couldLead(better func(name string, r *report) bool) bool {
	return slices.ContainsFunc(g.log.configuration().voters, func(name string) bool {
		r := g.reportOf(name) // this store's own stalls would make a recent one come and go
		return r != nil && g.core.unheardFor(name) < steadyFor && r.rank.fit() && r.caughtUp && better(name, r)
	})
}

// stuck reports whether the event loop stands still. It may be called from any goroutine.
func (c *core) stuck() bool { return c.host.uptime()-time.Duration(c.publishedAt.Load()) > stuckAfter }

func (g *Group) hearsAll() bool {
	holders := g.log.configuration().holders
	return len(holders) > 0 && !slices.ContainsFunc(holders, func(name string) bool { return name != g.core.name && !g.core.inTouch(name) })
}

// heardByPeer reports whether a third holder is in touch with a store.
func (g *Group) heardByPeer(name string) bool {
	return slices.ContainsFunc(g.log.configuration().holders, func(third string) bool {
		r := g.recentReport(third)
		return third != name && r != nil && r.hearsAll
	})
}

// cutFrom names a holder that this store has been out of touch with for so long, although the
// third is in touch with both. So it is the link that has failed, and not that holder.
func (g *Group) cutFrom(atLeast time.Duration) string {
	for _, name := range g.log.configuration().holders {
		if name != g.core.name && !g.core.inTouch(name) && g.core.unheardFor(name) >= atLeast && g.heardByPeer(name) {
			return name
		}
	}
	return ""
}

// whyAtRisk says why the shard could not spare one of its stores, although this replica is well.
func (g *Group) whyAtRisk() string {
	if name := g.cutFrom(0); name != "" {
		return fmt.Sprintf("its link to %s is down, so the shard cannot spare its third store", name)
	}
	if g.isAlone() {
		return "it is out of touch with all other stores of the shard"
	}
	return ""
}

func (g *Group) isAlone() bool {
	holders := g.log.configuration().holders
	return g.phase == joined && !slices.ContainsFunc(holders, func(name string) bool { return name != g.core.name && g.core.unheardFor(name) < silence })
}
