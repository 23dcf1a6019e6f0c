package admit

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Each doubling of a query's askers is worth headStart of waiting, up to mostAsks.
const headStart, mostAsks = time.Second, 1024

// order sorts the groups by arrival, but the most awaited get a head start, tenants and their clients take turns, and rules go first.
func (l *lane) order(rate float64) {
	for _, g := range l.waiting {
		g.rank = g.members[0].wantedSince().Add(-time.Duration(math.Log2(float64(g.asks())) * float64(headStart)))
	}
	l.clients.spread(l.waiting, rate)
	if slices.ContainsFunc(l.waiting, func(g *group) bool { return !g.members[0].Tenants.IsZero() }) {
		l.tenants.spread(l.waiting, rate)
	}
	for _, g := range l.waiting {
		if g.hasRule() {
			g.rank = time.Time{}
		}
	}
	sortByRank(l.waiting)
}

func sortByRank(groups []*group) {
	slices.SortStableFunc(groups, func(a, b *group) int { return a.rank.Compare(b.rank) })
}

// asks returns how often the most awaited of the group's queries has been asked.
func (g *group) asks() (asks int64) {
	for _, r := range g.members {
		asks = max(asks, r.asks())
	}
	return min(asks, mostAsks)
}

// Turns share a lane among parties, such as clients. They keep the order of each party's own groups, so
// turns among larger parties, such as tenants, can be applied after those among the parties within them.
type turns struct {
	partyOf func(*Request) party
	served  map[party]time.Time // when each party that waits last had a group leave
}

func (t *turns) serve(g *group, now time.Time) { t.served[t.partyOf(g.members[0])] = now }

// spread ranks each group at least one round of all parties after its own party's last, or
// less if it has several askers. So many groups leave each second.
func (t *turns) spread(groups []*group, rate float64) {
	sortByRank(groups)
	last := map[party]time.Time{}
	for _, g := range groups {
		party := t.partyOf(g.members[0])
		last[party] = t.served[party]
	}
	t.served = maps.Clone(last)
	round := time.Duration(float64(len(last)) / rate * float64(time.Second))
	for _, g := range groups {
		party := t.partyOf(g.members[0])
		if turn := last[party].Add(round / time.Duration(g.asks())); turn.After(g.rank) {
			g.rank = turn
		}
		last[party] = g.rank
	}
}
