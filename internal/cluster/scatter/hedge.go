package scatter

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// To hedge a store is to ask another replica for its shards as well. A store that is [transport.Silent] is
// always hedged. One that is only Late, or that answers pings but is far slower than the others, is hedged
// while a credit lasts. An overload makes all stores slow alike, and so causes few hedges.
//
// A store that says that it is stuck is hedged by one that does not. One that does not say so, and has no
// others to be compared with, is hedged once it has taken far longer than the job's class should.
const (
	// Most small jobs end before the first check, and so cost no pings.
	firstCheck, checkEvery = 25 * time.Millisecond, 10 * time.Millisecond
	// Each check may ping every store that is waited for. They get rarer as the
	// job gets older, until they take this share of its time to notice silence.
	checkShare, rarestCheck = 8, 100 * time.Millisecond

	// A store that answers pings is slow once it has taken slowFactor times as long as half of the
	// shards did, and slowSlack more.
	slowFactor = 4
	slowSlack  = 100 * time.Millisecond

	// Hedges may add this share to the shards asked, and come in a burst of
	// this many, so that they cannot feed an overload.
	hedgeShare = 0.04
	hedgeBurst = 2000
	// Hedging a slow store does its work twice. So such a hedge is charged one more shard for each
	// shardPrice that it costs. The hedge of a late store needs no such charge: it is soon cancelled
	// if the store is in fact at work.
	shardPrice = time.Millisecond
)

// overdueAfter returns a time that only a store that hangs, or an overload, makes a job of class c take.
func (c Class) overdueAfter() time.Duration {
	switch c {
	case Heaviest:
		return 20 * time.Second
	case Heavier, Refresh:
		return 5 * time.Second
	}
	return 2 * time.Second
}

// A usual is a moving average of the time in which a class's jobs have half of their shards.
type usual struct{ halfway atomic.Int64 }

// note may lose one of two jobs that end at once.
func (u *usual) note(halfway time.Duration) {
	const jobs = 16
	if old := u.halfway.Load(); halfway > 0 {
		u.halfway.Store(old + (int64(min(halfway, rarestCheck))-old)/jobs)
	}
}

// firstPing returns the age at which a job begins to ping the stores that it waits for. To ping all that take their usual
// time would double the messages of just those nodes that are slow for want of cores.
func (u *usual) firstPing() time.Duration {
	return min(2*time.Duration(u.halfway.Load()), rarestCheck)
}

// overdueAfter is that of the job's class, or a quarter of it while the class's short jobs have been prompt, as they are in no overload.
func (g *gather) overdueAfter() time.Duration {
	class := g.job.Ticket.Class
	if class <= Heavy && time.Duration(g.usual[class].halfway.Load()) < firstCheck {
		return class.overdueAfter() / 4
	}
	return class.overdueAfter()
}

// A credit pays for hedges. It is a token bucket, in shards, that starts full. Its last tokens pay for
// a hedge of any price, or the heaviest jobs could never get past a store that hangs.
type credit struct {
	mu   sync.Mutex
	owed float64
}

func (c *credit) earn(shards int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed = max(0, c.owed-hedgeShare*float64(shards))
}

func (c *credit) spend(shards int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed >= hedgeBurst {
		return false
	}
	c.owed += float64(shards)
	return true
}

// charge is for a hedge that has been made, whatever was left.
func (c *credit) charge(shards int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed += float64(shards)
}

// overdrawn reports whether charges have taken another whole burst.
func (c *credit) overdrawn() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.owed >= 2*hedgeBurst
}

// A reason is why a store is asked.
type reason string

const (
	first   reason = "first"
	silent  reason = "silent"
	slow    reason = "slow"
	refused reason = "refused"
	lagging reason = "lagging"
	trial   reason = "trial"
)

// check hedges the attempts that need it, marks those that are given up, and
// says when to check again.
func (g *gather) check(giveUp transport.Health) (again time.Duration) {
	now := time.Now()
	again = min(max(now.Sub(g.started)/checkShare, checkEvery), rarestCheck)
	pings := now.Sub(g.started) >= g.usual[g.job.Ticket.Class].firstPing()
	for _, a := range g.attempts {
		if a.over {
			continue
		}
		health := a.store.Health()
		if pings || health > transport.Prompt {
			health = a.store.Probe()
		}
		a.silent, a.givenUp = health >= transport.Silent, health >= giveUp
		if a.silent {
			again = checkEvery
		}
		if a.store.Stuck() || a.hedged == slow && !g.overdueAt.IsZero() {
			g.forgetRefusals(a, now)
		}
		switch {
		case a.hedged == silent && health == transport.Prompt && !a.recalled:
			g.recall(a)
			continue
		case a.hedged != "":
			continue
		case health >= transport.Silent, health == transport.Late && g.credit.spend(len(a.shards)):
			a.hedged = silent
		case g.halfway > 0 && now.Sub(a.started) > slowFactor*max(g.halfway, g.job.Work)+slowSlack && g.worthHedging(a) && g.credit.spend(len(a.shards)+g.priceInShards()*len(a.shards)/g.done):
			a.hedged = slow
		case a.store.Stuck() && g.hasSoundRival(a), now.Sub(a.started) > g.overdueAfter() && g.hedgeOverdue(a):
			a.hedged = slow
		default:
			continue
		}
		g.ask(a.shards, a.hedged)
	}
	return again
}

// forgetRefusals lets the stores that have refused a stuck or overdue attempt's shards be asked again, each time that the job's age has
// doubled. They may only have been a moment behind, and while the attempt lasts the job does not fail, so nobody else tries again.
func (g *gather) forgetRefusals(a *attempt, now time.Time) {
	for _, t := range a.shards {
		t.attempts = slices.DeleteFunc(t.attempts, func(b *attempt) bool {
			due := now.Sub(b.started) > b.started.Sub(g.started)+slowSlack
			return b.over && due && !b.merge && !b.store.Stuck() && failure.KindOf(b.err) != failure.Panicked
		})
	}
	g.ask(a.shards, refused)
}

// hasSoundRival reports whether the next store to ask for any of an attempt's shards is not stuck.
func (g *gather) hasSoundRival(a *attempt) bool {
	return slices.ContainsFunc(a.shards, func(t *shardJob) bool {
		next := g.choose(t).store
		return next != nil && !next.Stuck()
	})
}

// hedgeOverdue pays for hedging a first attempt whose price is not known. If the hedge is as slow, the store is not to blame.
// The price is charged at the job's end.
func (g *gather) hedgeOverdue(a *attempt) bool {
	isFirst := !slices.ContainsFunc(a.shards, func(t *shardJob) bool { return len(t.attempts) > 1 && t.attempts[0] != a && !t.attempts[0].over })
	paid := g.halfway == 0 && isFirst && g.overdueCredit().spend(len(a.shards))
	if paid && g.overdueAt.IsZero() {
		g.overdueAt = time.Now()
	}
	return paid
}

// overdueCredit is the class's own, so that long jobs cannot use up the hedges of short ones.
func (g *gather) overdueCredit() *credit { return &g.overdueCredits[g.job.Ticket.Class] }

// settleCredits earns by the job's price, and pays that for an overdue hedge. One that has won in a fraction of
// the time waited has wasted little, and is free, or a store that hangs would soon use the credit up.
func (g *gather) settleCredits() {
	price := g.priceInShards()
	g.credit.earn(price)
	if g.job.Ticket.Class.small() && g.result.Size <= Light {
		g.lagCredit.earn(price)
	}
	g.chargeForUneven()
	g.overdueCredit().earn(len(g.shards) + price)
	switch took, class := time.Since(g.overdueAt), g.job.Ticket.Class; {
	case g.overdueAt.IsZero():
	case g.done < len(g.shards) && class == Heaviest: // It has no price, and its class no bound.
		g.overdueCredit().charge(max(price, int(took/shardPrice)))
	case !g.overtaken || took > class.overdueAfter()/slowFactor:
		g.overdueCredit().charge(price)
	}
}

// chargeForUneven is for the stores that were hedged only because they had more of the job's series. Those hedges were paid for at the others' price.
func (g *gather) chargeForUneven() {
	for _, a := range g.attempts {
		beyond := inShards(a.price) - g.priceInShards()*len(a.shards)/max(g.done, 1)
		switch {
		case beyond <= 0:
		case a.hedged == slow:
			g.credit.charge(beyond)
		case a.hedged == lagging:
			g.lagCredit.charge(beyond)
		}
	}
}

// priceInShards returns the price of the shards that are done, as the credit counts it.
func (g *gather) priceInShards() int { return inShards(g.result.Price.CPU) }

func inShards(seconds float64) int { return int(min(seconds/shardPrice.Seconds(), 1<<30)) }

// recall cancels the hedges of a store that answers again. They began later and would end later, so a
// false alarm wastes work only for as long as the silence lasted. A second silence is no false alarm.
func (g *gather) recall(a *attempt) {
	a.hedged, a.recalled = "", true
	for _, t := range a.shards {
		for _, rival := range slices.Clone(t.attempts) {
			if rival.started.After(a.started) {
				g.drop(rival)
			}
		}
	}
}
