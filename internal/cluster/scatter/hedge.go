package scatter

import (
	"slices"
	"sync"
	"time"
)

// A store is hedged for its silence, not for the time that it takes: a working
// store answers pings, so the heaviest query is not run twice. The bounds on
// silence grow with the time that the other stores take to answer theirs.
const (
	// Most small jobs end before the first check, and so cost no pings.
	firstCheck, checkEvery = 25 * time.Millisecond, 10 * time.Millisecond
	// Each check may ping every store that is waited for. They get rarer as the
	// job gets older, until they take this share of its time to notice silence.
	checkShare, rarestCheck = 8, 100 * time.Millisecond
	// hedgeSilence is worth a hedge while the credit lasts. A store on a
	// crowded machine can be this late and still be working.
	hedgeSilence = 40 * time.Millisecond
	// sureSilence is worth a hedge in any case.
	sureSilence = 300 * time.Millisecond

	// A shard is given up when all its replicas have been silent for this share
	// of the transport's patience. A merging store gives up sooner: the query
	// node may reach what it cannot.
	rootPatience   = 1.0
	mergerPatience = 0.25
	// The second half of that time is counted in checks, not by the clock: when
	// this node is starved they come slowly, and so do its pings and their answers.
	lostChecks = 50

	// A store that speaks is slow once it has taken slowFactor times as long
	// as half of the shards did, and slowSlack more.
	slowFactor = 4
	slowSlack  = 100 * time.Millisecond
	// shunFor is how long a slow store that lost to its hedge is asked last.
	shunFor = 3 * time.Second

	// Hedges may add this share to the shards asked, and come in a burst of
	// this many, so that they cannot feed an overload.
	hedgeShare = 0.04
	hedgeBurst = 2000
)

// A credit pays for hedges. It is a token bucket, in shards, that starts full.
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
	if c.owed+float64(shards) > hedgeBurst {
		return false
	}
	c.owed += float64(shards)
	return true
}

// A reason is why a store is asked.
type reason string

const (
	first   reason = "first"
	silent  reason = "silent"
	slow    reason = "slow"
	refused reason = "refused"
)

// check hedges the attempts that need it, marks those that are hopeless, and
// says when to check again.
func (g *gather) check(share float64) (again time.Duration) {
	now, delay, patience := time.Now(), g.peers.Delay(), time.Duration(share*float64(g.peers.Patience()))
	again = min(max(now.Sub(g.started)/checkShare, checkEvery), rarestCheck)
	for _, a := range g.attempts {
		if a.over {
			continue
		}
		silence := a.peer.Silence()
		if silence < patience/2 {
			a.mute = 0
		} else if a.mute++; silence < patience || float64(a.mute) < share*lostChecks {
			again = checkEvery
		}
		a.hopeless = silence >= patience && (float64(a.mute) >= share*lostChecks || g.abandonedSince(a.store, now.Add(-silence)))
		if a.hopeless && a.mute >= lostChecks {
			g.abandoned.Store(a.store, now)
		}
		switch {
		case a.hedged == silent && silence < hedgeSilence:
			g.recall(a)
			continue
		case a.hedged != "":
			continue
		case silence >= sureSilence+8*delay:
			a.hedged = silent
		case silence >= hedgeSilence+3*delay && g.credit.spend(len(a.shards)):
			a.hedged = silent
		case g.halfway > 0 && now.Sub(a.started) > slowFactor*g.halfway+slowSlack && g.credit.spend(len(a.shards)):
			a.hedged = slow
		default:
			continue
		}
		g.ask(a.shards, a.hedged)
	}
	return again
}

// abandonedSince spares a query the checks that another has counted in the same
// silence. It may have spent that time waiting for the other's answer.
func (s *Scatterer) abandonedSince(store string, t time.Time) bool {
	at, ok := s.abandoned.Load(store)
	return ok && at.(time.Time).After(t)
}

// recall ends the hedges of a store that speaks again. They began later and
// would end later, so a false alarm costs no more work than the silence lasted.
func (g *gather) recall(a *attempt) {
	a.hedged = ""
	for _, t := range a.shards {
		for _, rival := range slices.Clone(t.attempts) {
			if rival.started.After(a.started) {
				g.drop(rival)
			}
		}
	}
}
