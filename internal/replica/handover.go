package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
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
	urgent := !g.fitToLead() || len(r.holders) > len(g.wanted) && g.surplus(r) == g.core.name
	if g.led == g.handOverAt-steadyTicks {
		g.raft.TransferLeader(idOf(g.core.name)) // calls off the last handover
	}
	if g.led < g.handOverAt {
		return
	}
	for _, name := range slices.Concat(g.preferredLeaders, r.voters) {
		if name == g.core.name && !urgent {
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
		if urgent || rep.caughtUp && !g.disputed() && g.core.host.uptime()-g.core.peer(name).steadySince >= steadyFor {
			g.raft.TransferLeader(idOf(name))
			// Writes pause during a handover, so a failed one is not repeated at once.
			g.handOverAt = g.led + silenceTicks + steadyTicks
			return
		}
	}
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
