package admit

import (
	"slices"
	"sync/atomic"
)

// Queue.mu hands itself on in order of arrival. If each read of a flood took it to join a lane, and again once it was refused, those
// that give up their places would wait behind them all, and the lane would stand nearly still (journal 1011). So
// a read that finds a lane of this node's cores crowded waits on its porch, and one that is refused there just goes.
const crowdedFrom = 32 // groups that wait

// A porch has groups that belong at the end of a lane. It needs no lock.
type porch struct {
	open atomic.Bool // a review is due, which will let them in
	last atomic.Pointer[group]
}

// add reports whether g is sure to be let in. If not, the caller must see to that.
func (p *porch) add(g *group) bool {
	for g.behind = p.last.Load(); !p.last.CompareAndSwap(g.behind, g); {
		g.behind = p.last.Load()
	}
	return p.open.Load()
}

// letIn moves the groups on the porch into the lane. The caller holds Queue.mu.
func (l *lane) letIn() {
	var groups []*group
	for g := l.porch.last.Swap(nil); g != nil; g.behind, g = nil, g.behind {
		groups = append(groups, g)
	}
	for _, g := range slices.Backward(groups) {
		l.enter(g, false)
	}
}
