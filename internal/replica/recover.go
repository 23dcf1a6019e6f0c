package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A recovery is a replica's attempt, at an operator's word, to fork the shard's history from the logs in reach.
//
// It asks every replica in reach to back the fork's term. One that knows of no leader does: it saves that
// pledge, and runs no Raft until the attempt has ended. Once the rest cannot be a quorum, the old history
// can commit nothing more, so the best log in reach has all that was committed, if the disks are good.
// The replica copies that log, and forks.
type recovery struct {
	term     uint64 // of the fork to be; 0 while there is no attempt
	dated    bool   // the term comes from a time that can be trusted
	lapsesAt int    // the tick at which the attempt is refused, unless it can go on by then
}

// A pledge is a replica's backing of another's recovery.
type pledge struct {
	store string
	term  uint64 // 0 if there is no pledge
}

var errLed = errors.New("the shard has a leader")

// beginRecovery acts on `fanout recover`.
func (g *Group) beginRecovery() {
	g.recovery.lapsesAt = g.core.ticks + steadyTicks
	g.drawForkTerm(g.log.term)
}

// drawForkTerm is random so that, of two attempts at once, one gives way to the other. It skips an era, so
// as to pass the term of any replica that is out of reach.
func (g *Group) drawForkTerm(after uint64) {
	now := g.trustedTime()
	g.recovery.term, g.recovery.dated = forkTerm(time.UnixMilli(now), eraOf(after)+2, g.core.rand.Uint64()), now != 0
}

// trustedTime returns the shard's time, or else that of two wall clocks in reach that agree, or else 0.
func (g *Group) trustedTime() int64 {
	if g.clock.set() {
		return g.Now()
	}
	uptime := g.core.host.uptime()
	walls := []time.Duration{originOf(g.core.host.now(), uptime)}
	for _, p := range g.core.peers { // not only holders, since the partner may be a new store
		if g.recentReport(p.name) != nil && p.clock.known {
			walls = append(walls, p.clock.wall)
		}
	}
	if origin := agreedOrigin(walls); origin != 0 {
		return (origin + uptime).Milliseconds()
	}
	return 0
}

// endRecovery gives the operator the outcome.
func (g *Group) endRecovery(refusal error) {
	if refusal != nil {
		g.logger.Warn("refusing `fanout recover`", "reason", refusal)
		if g.phase == recovering {
			g.pollAgain()
		}
	}
	g.recovery = recovery{}
	g.core.host.answerRecovery(g.shard, refusal)
}

// steerRecovery takes the attempt's next step, if its guards allow any.
func (g *Group) steerRecovery() {
	backers, best, err := g.backers()
	if errors.Is(err, errLed) || err != nil && g.core.ticks >= g.recovery.lapsesAt {
		g.endRecovery(err)
	}
	if err != nil {
		return
	}
	g.recovery.lapsesAt = g.core.ticks + steadyTicks
	if g.phase != recovering {
		g.pollAgain()
	}
	g.phase, g.rejoinAt = recovering, best
	if g.log.last().before(best) {
		g.askForExcerpt()
	} else if g.fork(backers[0]) {
		g.logger.Warn("went on from the replicas in reach, as an operator asked; acknowledged writes may be lost")
		g.endRecovery(nil)
	}
}

// backers returns the other replicas in reach, best log first, and the end of the best log of all.
// Its error says why there can be no fork now.
func (g *Group) backers() (names []string, best position, err error) {
	if !g.leaderless() {
		return nil, best, errLed
	}
	var unwilling []string
	latestTerm := g.log.term
	for _, p := range g.core.peers {
		r := g.recentReport(p.name)
		if r == nil || r.gone || !g.newestConfiguration().has(p.name) && !slices.Contains(g.wanted, p.name) {
			continue
		}
		names, best, latestTerm = append(names, p.name), later(best, r.last), max(latestTerm, r.term)
		if r.backs != g.recovery.term || !p.hearsUs {
			unwilling = append(unwilling, p.name)
		}
	}
	if latestTerm > g.recovery.term || !g.recovery.dated && g.trustedTime() != 0 {
		g.drawForkTerm(max(latestTerm, g.recovery.term))
		unwilling = names
	}
	inReach := with(names, g.core.name)
	switch rest, absent := g.quorumWithout(inReach), g.oneOfTwoVotersWithout(inReach); {
	case len(names) == 0:
		err = errors.New("no other store of the shard is in reach: start one, on an empty folder if need be")
	case rest != nil:
		err = fmt.Errorf("%s are out of reach, and may be going on by themselves: start one of them, on an empty folder if need be", strings.Join(rest, " and "))
	case !g.hasDataFor(best, names):
		err = errors.New("no store in reach has the shard's data up to where the best log starts: start the store that has; " +
			"or empty the folder of the one that is still fetching its data, and ask again; or restore a backup on all of its stores")
	case absent != "":
		err = fmt.Errorf("%s may be one of only two voters, and could then revive the old history with a peer that loses its disk: start it, on an empty folder if need be; "+
			"or, if it has stopped for good, take it out of every store's topology with `fanout rebalance --retire` and `--remove`, and ask again", absent)
	case !g.recovery.dated:
		err = fmt.Errorf("no two clocks of the stores in reach are within %s: set them right, and ask again", clockTolerance)
	case len(unwilling) > 0:
		err = fmt.Errorf("%s did not agree: it has a leader, another recovery to wait for, or a disk that cannot be written", strings.Join(unwilling, " and "))
	}
	slices.SortStableFunc(names, func(a, b string) int { return g.reportOf(b).last.compare(g.reportOf(a).last) })
	return names, later(best, g.log.last()), err
}

// oneOfTwoVotersWithout returns a store that is not named, and may be one of only two voters. That one would restart
// the shard on its partner's word alone, so only one disk could tell it of the fork. Any holder may be, if
// another has lost the log that said so. But a store hears from none of the named ones if their common topology lacks it.
func (g *Group) oneOfTwoVotersWithout(names []string) string {
	newest, suspects := g.newestConfiguration(), []string{}
	for _, r := range append(g.proposedOn(names), newest) {
		if len(r.electorate()) == 2 {
			suspects = append(suspects, r.voters...)
		}
	}
	if newest.index == 0 {
		newest.holders = g.wanted
	}
	for _, name := range newest.holders {
		if r := g.reportOf(name); r != nil && r.lost || name == g.core.name && g.log.lost {
			suspects = append(suspects, newest.holders...)
		}
	}
	differs := slices.ContainsFunc(names, func(name string) bool {
		r := g.reportOf(name)
		return r != nil && r.topology != g.core.topology.Version
	})
	for _, name := range suspects {
		if _, listed := g.core.topology.Node(name); (listed || differs) && !slices.Contains(names, name) {
			return name
		}
	}
	return ""
}

// hasDataFor reports whether a machine, here or on one of the named stores, can go on with the log that ends at best.
// A log alone is not enough: the fork could not answer, and might make a store out of reach discard the only good copy.
func (g *Group) hasDataFor(best position, names []string) bool {
	goal := max(g.log.base.index, FoundingIndex)
	if g.log.last().before(best) && g.outrunAt > g.log.commit {
		goal = g.outrunAt
	}
	return !g.log.machineCorrupt && g.applied >= goal ||
		slices.ContainsFunc(names, func(name string) bool { return g.reportOf(name).sound && g.reportOf(name).applied >= goal })
}

// steerPledge backs a peer's recovery, or takes that back once the peer reports that the attempt has ended.
func (g *Group) steerPledge() {
	l := g.log
	if r := g.reportOf(l.backs.store); r != nil && r.recovers != l.backs.term {
		l.backs, l.dirty = pledge{}, true
	}
	for _, p := range g.core.peers {
		r := g.recentReport(p.name)
		if r == nil || r.recovers <= max(l.backs.term, g.recovery.term) || r.recovers < l.term || l.backs.term != 0 && g.recentReport(l.backs.store) != nil || !g.leaderless() {
			continue
		}
		if g.recovery.term != 0 {
			g.endRecovery(fmt.Errorf("%s is recovering it", p.name))
		}
		g.stopRaft()
		l.backs, l.dirty = pledge{p.name, r.recovers}, true
		l.enterTerm(r.recovers, idOf(g.core.name)) // so that any later fork has a later term
		g.core.newIncarnation()                    // so that no report from before the attempt passes for its end
	}
}

// fork commits, without a quorum, a configuration whose voters are this replica and its partner. Any other
// holder gets its vote back once it is heard.
func (g *Group) fork(partner string) bool {
	l, r := g.log, g.newestConfiguration()
	fromMachine := !l.machineCorrupt && g.applied > l.last().index
	if !l.exists() && !fromMachine || g.working || g.activity != idle {
		return false
	}
	if r.index == 0 {
		r.holders = g.wanted
	}
	r = r.withVoter(g.core.name).withVoter(partner)
	r.voters, r.outgoing = []string{g.core.name, partner}, ""
	r.fork = fork{g.recovery.term, l.last()}
	l.enterTerm(r.fork.term, idOf(g.core.name))
	if fromMachine {
		r.index, r.fork.kept = g.applied, position{index: g.applied}
		// The base has no stamp, since one from this store's wall clock alone would move the shard's clock.
		l.cut(base{position{l.term, g.applied}, 0, r})
	} else if e := r.entry(l.term, l.last().index+1); !g.saveEntries([]*raftpb.Entry{e}, e.GetIndex()) {
		return false
	}
	l.backs, g.rejoinAt = pledge{}, l.last()
	g.enter()
	return true
}
