package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// readyTicks is how long a replica must have been ready to lead, without a break, before it gets its lead back.
	readyTicks = 10
	// A zone gets its leads back in the order of their shards, so many on each tick. If that overloads its
	// machines, the rest of its replicas lag, and wait. In a very large cluster the order wraps around.
	returnsPerTick, mostReturnTicks = 6, 100
)

// preferredLeadersOf ranks each shard's stores by their claim to lead, the same way on
// every node. Neighbouring shards on the same stores get one leader, so that
// their entries share envelopes and syncs. Beyond that, the lead is spread.
func preferredLeadersOf(shards [][]string) [][]string {
	preferredLeaders, led, turn := make([][]string, len(shards)), map[string]int{}, 0
	var order []string
	for shard, stores := range shards {
		if shard == 0 || !slices.Equal(stores, shards[shard-1]) {
			order = slices.Concat(stores[turn%len(stores):], stores[:turn%len(stores)])
			slices.SortStableFunc(order, func(a, b string) int { return cmp.Compare(led[a], led[b]) })
			turn++
		}
		preferredLeaders[shard] = order
		led[order[0]]++
	}
	return preferredLeaders
}

// handOver passes the lead to a better store, if there is one.
func (g *Group) handOver() {
	r := g.log.configuration()
	own, surplus := g.rank(), g.surplus(r) == g.core.name
	urgent := !own.fit() || surplus
	if g.led == g.handOverAt-steadyTicks {
		g.raft.TransferLeader(idOf(g.core.name)) // calls off the last handover
	}
	if g.led < g.handOverAt {
		g.repeatHandover()
		return
	}
	for _, name := range slices.Concat(g.preferredLeaders, r.voters) {
		if name == g.core.name && !urgent && !g.sluggish() {
			return
		}
		rep := g.recentReport(name)
		if rep == nil || !r.votes(name) || !g.keepsUp(name) {
			continue
		}
		// The seal stands still under a leader that no query node reaches, so any store that is well now is better.
		if !rep.rank.fit() && !(rep.rank.calm() && g.core.unreached()) {
			continue
		}
		if own == rankLagging && !surplus && !g.wouldNotLag(name, rep) {
			continue
		}
		if urgent || g.mayReturnLead(name) && g.isClaimant(name) || g.relieves(name, rep) {
			g.logger.Info("handing over the lead", "to", name, "lagging", own == rankLagging, "sluggish", g.sluggish())
			g.raft.TransferLeader(idOf(name))
			// Writes pause during a handover, so a failed one is not repeated at once.
			g.handOverAt = g.led + silenceTicks + steadyTicks
			return
		}
	}
}

// repeatHandover tells the store that is to take over once more, since writes pause until it does. Raft tells it only once,
// and a store drops the messages that are on their way whenever it deletes a replica.
func (g *Group) repeatHandover() {
	if to := g.raft.BasicStatus().LeadTransferee; to != raft.None {
		g.raft.TransferLeader(idOf(g.core.name)) // or else Raft would ignore the next
		g.raft.TransferLeader(to)
	}
}

// wouldNotLag reports whether a follower would do better than this leader, which lags. It and a quorum must have all that
// any store had a tick ago, since writes pause for a handover to a store that has died, or for one that needs a stalled disk's vote.
func (g *Group) wouldNotLag(name string, r *report) bool {
	return (r.rank.calm() || g.lag.waited >= stalledTicks) && g.hasSynced(name, g.syncedAtTick) && g.raft.BasicStatus().GetCommit() >= g.syncedAtTick
}

// isReady reports whether a leader's follower could answer writes at once. One that is busy would soon hand the lead on again.
func (g *Group) isReady(name string) bool {
	r := g.recentReport(name)
	return r != nil && r.caughtUp && r.rank >= rankCalm && !r.sluggish && g.keepsUp(name)
}

// watchClaimants is called on each of a leader's ticks. Its claimants are the stores with a better claim to lead.
func (g *Group) watchClaimants() {
	for _, name := range g.preferredLeaders {
		if name == g.core.name {
			return
		}
		if !g.isReady(name) || !g.core.isSteady(name, steadyFor-readyTicks*tick) {
			g.returnAt[idOf(name)] = g.led + returnTicks(g.shard)
		}
	}
}

func (g *Group) isClaimant(name string) bool {
	own := slices.Index(g.preferredLeaders, g.core.name)
	return own < 0 || slices.Contains(g.preferredLeaders[:own], name)
}

func returnTicks(shard int) int { return readyTicks + shard/returnsPerTick%mostReturnTicks }

func (g *Group) mayReturnLead(name string) bool {
	return g.isReady(name) && g.led >= g.returnAt[idOf(name)] && g.core.isSteady(name, steadyFor) && !g.disputed()
}

// isSteady reports whether a store has been neither silent nor slow for some time.
func (c *core) isSteady(name string, d time.Duration) bool {
	return c.host.uptime()-c.peer(name).steadySince >= d
}

// leave readies the node to stop, by handing over every lead.
func (c *core) leave() {
	if c.leaving {
		return
	}
	c.leaving = true
	for _, g := range c.held() {
		if g.handOverAt = 0; g.leads() {
			g.handOver()
		}
	}
}

// handingOver reports whether a fit peer could lead, and none does yet. A
// store that is stopping waits for that.
func (g *Group) handingOver() bool {
	if g.raft == nil || g.leader != raft.None && !g.leads() {
		return false
	}
	return slices.ContainsFunc(g.log.configuration().voters, func(name string) bool {
		r := g.recentReport(name)
		return r != nil && r.rank.fit()
	})
}
