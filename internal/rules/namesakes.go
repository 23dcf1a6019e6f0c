package rules

import (
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// Rules of one name may write the same series, which keeps its first value at a time. As in Prometheus, that must be the earlier rule's.
// Their queries run at once. Then each claims its series, in the group's order, and waits for the write of any rule that has claimed one before.

var errNamesake = failure.New(failure.Unavailable, "an earlier rule of this name has yet to store its result")

// linkNamesakes chains the rules of each name that may share series.
func (g *group) linkNamesakes() {
	set, last := g.ruler.ruleSet(), map[string]*rule{}
	for _, r := range g.rules {
		if set.Groups[g.spec.ID] != g.spec || set.SharesSeries(g.spec.ID, r.text) {
			r.namesake, last[r.Name()] = last[r.Name()], r
		}
	}
}

// A writeOrder has, for one evaluation, the claim of each rule that has a namesake.
type writeOrder map[*rule]*claim

type claim struct {
	previous *claim
	bySeries map[uint64]*claim // the last to each; all rules of the name use it in turn
	made     chan struct{}
	finished chan struct{}
	blocked  error // an earlier result, or its own, is unknown and will be computed again; set before made
	stopped  error // its write will be made again; set before finished
}

func newWriteOrder(rules []*rule) writeOrder {
	order := writeOrder{}
	add := func(r *rule, previous *claim, bySeries map[uint64]*claim) {
		order[r] = &claim{previous: previous, bySeries: bySeries, made: make(chan struct{}), finished: make(chan struct{})}
	}
	for _, r := range rules {
		if r.namesake == nil {
			continue
		}
		if order[r.namesake] == nil {
			add(r.namesake, nil, map[uint64]*claim{})
		}
		add(r, order[r.namesake], order[r.namesake].bySeries)
	}
	return order
}

// await returns once a rule may write some samples. After an error it may not, and the evaluation is made again.
func (order writeOrder) await(r *rule, samples promql.Vector) error {
	c := order[r]
	if c == nil {
		return nil
	}
	for rival := range c.take(samples) {
		<-rival.finished
		if rival.stopped != nil {
			return rival.stopped
		}
	}
	return c.blocked
}

// take claims some series in its turn, and returns the claims that it follows in any of them.
func (c *claim) take(samples promql.Vector) map[*claim]bool {
	defer close(c.made)
	c.blocked = c.stopped
	if c.previous != nil {
		<-c.previous.made
		if c.previous.blocked != nil {
			c.blocked = c.previous.blocked
		}
	}
	rivals := map[*claim]bool{}
	for _, s := range samples {
		hash := s.Metric.Hash()
		if last := c.bySeries[hash]; last != nil && last != c {
			rivals[last] = true
		}
		c.bySeries[hash] = c
	}
	return rivals
}

// stop notes why a rule will be evaluated again for this time.
func (order writeOrder) stop(r *rule, why error) {
	if c := order[r]; c != nil {
		c.stopped = why
	}
}

// finish notes that a rule writes no more.
func (order writeOrder) finish(r *rule) {
	c := order[r]
	if c == nil {
		return
	}
	select {
	case <-c.made:
	default:
		c.take(nil)
	}
	close(c.finished)
}
