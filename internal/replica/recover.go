package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A recovery is a replica's attempt, at an operator's word, to fork the shard's history from the logs in reach.
//
// It first hears from its witnesses (witness.go), since any may be a voter that the disks in reach have
// forgotten. Then it asks every replica to back the fork's term. One that knows of no leader does: it saves that
// pledge, and runs no Raft until the attempt has ended. The old history can then commit nothing more, so
// the best log in reach has all that was committed, if the disks are good. The replica copies that log, and forks.
//
// A replica of another history pledges too. Nothing of its log counts, and it gives way once it hears of the fork.
// That is how an operator chooses between two histories.
//
// So each store that could revive the old history has saved the fork's term, or is out of the topology, and no
// store sends to one that it does not list.
type recovery struct {
	term     uint64 // of the fork to be; 0 while there is no attempt
	pledging bool   // only pledges are lacking. Until then it asks for none, so that a refusal changes nothing
	lapsesAt int    // the tick at which the attempt is refused, unless it can go on by then

	fetched  [3]uint64 // how far it has copied the best log, the entries before it, and a snapshot
	stallsAt int       // the tick at which the attempt is refused, unless one of those has moved
}

// stallTicks is ample for the largest entry to cross the slowest link that is supported.
const stallTicks = 4 * steadyTicks

// onlyAsking is what a recovery reports in place of its term while it wants reports, and no pledges.
const onlyAsking = 1

func (r recovery) reported() uint64 {
	if r.pledging {
		return r.term
	}
	return min(r.term, onlyAsking)
}

// A pledge is a replica's backing of another's recovery.
type pledge struct {
	store string
	term  uint64 // 0 if there is no pledge
}

var errLed = errors.New("the shard has a leader")

// beginRecovery acts on `fanout recover`.
func (g *Group) beginRecovery() {
	if g.yields() {
		g.core.host.answerRecovery(g.shard, errors.New(g.whyYielding()))
		return
	}
	g.recovery.lapsesAt, g.recovery.stallsAt = g.core.ticks+steadyTicks, g.core.ticks+steadyTicks+stallTicks
	g.drawForkTerm(g.log.term)
}

// drawForkTerm is random so that, of two attempts at once, one gives way to the other.
func (g *Group) drawForkTerm(after uint64) { g.recovery.term = forkTerm(after, g.core.rand.Uint64()) }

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
	m, err := g.checkRecovery()
	if err == nil {
		g.recovery.pledging, err = true, g.survey().awaitPledges(g.recovery.term)
	}
	if errors.Is(err, errLed) || err != nil && g.core.ticks >= g.recovery.lapsesAt {
		g.endRecovery(err)
	}
	if err != nil {
		return
	}
	g.recovery.lapsesAt = g.core.ticks + steadyTicks
	if g.stalled() {
		g.endRecovery(fmt.Errorf("this store cannot copy the best log: run the command on %s", m.partners[0]))
		return
	}
	if g.phase != recovering {
		g.pollAgain()
		// The fork commits all of the log without a quorum, so no write that waits here may be acknowledged.
		g.abandon(g.unavailable("it is being recovered"))
	}
	g.phase, g.rejoinAt = recovering, m.best
	if g.log.last().before(m.best) {
		g.askForExcerpt()
	} else if g.fork(m.partners[0]) {
		g.logger.Warn("went on from the replicas in reach, as an operator asked; acknowledged writes may be lost")
		g.endRecovery(nil)
	}
}

// stalled reports whether the attempt has for long come no nearer to the best log. Its peers stand still meanwhile.
func (g *Group) stalled() bool {
	snapshot, _ := g.core.host.copyOf(g.shard)
	if now := [...]uint64{g.log.last().index, g.applied, uint64(snapshot.Copied)}; now != g.recovery.fetched || g.activity == installing {
		g.recovery.fetched, g.recovery.stallsAt = now, g.core.ticks+stallTicks
	}
	return g.core.ticks >= g.recovery.stallsAt
}

// endOf returns the end of a store's log, as far as it is of this replica's history.
func (rs reports) endOf(name string) position {
	if r := rs.of(name); r != nil {
		return r.last
	}
	return position{}
}

// A muster is what the witnesses of a recovery have said.
type muster struct {
	partners  []string // the shard's other replicas, best log first
	best      position // the end of the best log, this replica's included
	term      uint64   // the latest in this history
	silent    []string
	differing []string // their topology lists other stores
	rivalled  bool     // one has another history
}

func (s survey) muster(listing int64) muster {
	m := muster{best: s.log.last(), term: s.log.term}
	for _, name := range s.witnesses() {
		r := s.recentWord(name)
		if r == nil {
			m.silent = append(m.silent, name)
		}
		if r == nil || r.gone {
			continue
		}
		if s.of(name) == nil {
			m.rivalled = true
		} else {
			m.term = max(m.term, r.term)
		}
		if r.listing != listing {
			m.differing = append(m.differing, name)
		}
		if s.newest.needs(name) || slices.Contains(s.wanted, name) {
			m.partners, m.best = append(m.partners, name), later(m.best, s.endOf(name))
		}
	}
	slices.SortStableFunc(m.partners, func(a, b string) int { return s.endOf(b).compare(s.endOf(a)) })
	return m
}

// whyNoFork says why there can be no fork now, whatever the witnesses pledge.
func (s survey) whyNoFork(m muster) error {
	switch rest := s.quorumWithout(with(m.partners, s.self)); {
	case len(m.partners) == 0:
		return errors.New("no other store of the shard is in reach: start one, on an empty folder if need be")
	case rest != nil:
		return fmt.Errorf("%s are out of reach, and may be going on by themselves: start one of them, on an empty folder if need be", strings.Join(rest, " and "))
	case len(m.silent) > 0:
		return fmt.Errorf("there is no answer from %s, and a store that knows nothing of a recovery could revive the old history: start those, on an empty folder if need be; "+
			"or take those that have stopped for good out of every store's topology with `fanout rebalance --retire` and `--remove`, and ask again", someOf(m.silent, "or"))
	case len(m.differing) > 0:
		return fmt.Errorf("the topology lists other stores on %s: give all the same topology, and ask again", someOf(m.differing, "and"))
	case !s.log.exists() && m.rivalled:
		return errors.New("the shard has two histories, and this store has neither: run the command on a store that has the one that you want")
	case s.newest.index > 0 && !s.newest.has(s.self) && !s.isBygone():
		return fmt.Errorf("the shard has yet to move to this store: run the command on one of %s", strings.Join(s.newest.holders, ", "))
	}
	return nil
}

// checkRecovery musters the witnesses, and fails unless only their pledges are lacking.
func (g *Group) checkRecovery() (muster, error) {
	if !g.leaderless() {
		return muster{}, errLed
	}
	s := g.survey()
	m := s.muster(g.core.listing)
	if m.term > g.recovery.term {
		g.drawForkTerm(m.term)
	}
	err := s.whyNoFork(m)
	if err == nil && !g.hasDataFor(m.best, m.partners) {
		err = errors.New("no store in reach has the shard's data up to where the best log starts: start the store that has; " +
			"or empty the folder of the one that is still fetching its data, and ask again; or restore a backup on all of its stores")
	}
	if why := g.overlap(); err == nil && why != "" {
		err = errors.New(why)
	}
	return m, err
}

// awaitPledges fails until every replica backs the recovery. All witnesses must have reported.
func (s survey) awaitPledges(term uint64) error {
	unwilling := slices.DeleteFunc(s.witnesses(), func(name string) bool {
		r := s.lastWord(name)
		i, _ := findPeer(s.peers, name)
		return r.gone || r.backs == term && s.peers[i].hearsUs
	})
	if len(unwilling) > 0 {
		return fmt.Errorf("%s did not agree: it has a leader, another recovery to wait for, or a disk that cannot be written", strings.Join(unwilling, " and "))
	}
	return nil
}

// listingOf digests the stores that a topology lists, so that stores can tell whether they send to the same ones.
func listingOf(t *topology.Topology) int64 {
	return int64(placementOf(slices.Sorted(slices.Values(t.Stores()))))
}

// hasDataFor reports whether a machine, here or on one of the named stores, can go on with the log that ends at best.
// A log alone is not enough: the fork could not answer, and might make a store out of reach discard the only good copy.
func (g *Group) hasDataFor(best position, names []string) bool {
	goal := max(g.log.base.index, FoundingIndex)
	if g.log.last().before(best) && g.outrunAt > g.log.commit {
		goal = g.outrunAt
	}
	return !g.log.machineUnfit() && g.applied >= goal ||
		slices.ContainsFunc(names, func(name string) bool {
			r := g.reportOf(name)
			return r != nil && r.sound && r.applied >= goal
		})
}

// steerPledge backs a peer's recovery, or takes that back once the peer reports that the attempt has ended.
func (g *Group) steerPledge() {
	l := g.log
	if r := g.reports().lastWord(l.backs.store); r != nil && r.recovers != l.backs.term {
		l.backs, l.dirty = pledge{}, true
		if g.survey().mayLackFork() { // the peer may have forked, and lost its disk since
			g.pollAgain()
			g.core.newIncarnation()
		}
	}
	for _, p := range g.core.peers {
		r, akin := p.anyReport(g.shard), p.reports[g.shard] != nil
		if r == nil || r.recovers <= max(l.backs.term, g.recovery.term, onlyAsking) || !g.core.hears(p) || akin && r.recovers < l.term ||
			l.backs.term != 0 && g.reports().recentWord(l.backs.store) != nil || !g.leaderless() {
			continue
		}
		if g.recovery.term != 0 {
			g.endRecovery(fmt.Errorf("%s is recovering it", p.name))
		}
		g.stopRaft()
		l.backs, l.dirty = pledge{p.name, r.recovers}, true
		if akin {
			l.enterTerm(r.recovers, idOf(g.core.name)) // so that any later fork has a later term
		}
		g.core.newIncarnation() // so that no report from before the attempt passes for its end
	}
}

// fork commits, without a quorum, a configuration whose voters are this replica and its partner. Any other
// holder gets its vote back once it is heard.
func (g *Group) fork(partner string) bool {
	l, r := g.log, g.newestConfiguration()
	fromMachine := !l.machineUnfit() && g.applied > l.last().index
	if !l.exists() && !fromMachine || g.working || g.activity != idle {
		return false
	}
	if r.index == 0 || g.survey().isBygone() {
		r.holders, r.incoming = g.wanted, ""
	}
	r = r.withVoter(g.core.name).withVoter(partner)
	r.voters, r.outgoing, r.births = []string{g.core.name, partner}, "", g.survey().keptBirths()
	parent := r
	if proposed := l.proposedConfiguration(); parent.before(proposed) {
		parent = proposed
	}
	r.identity, r.ancestors, r.fork = g.core.rand.Uint64()|1, parent.lineage(), fork{g.recovery.term, l.last()}
	l.enterTerm(r.fork.term, idOf(g.core.name))
	if fromMachine {
		r.index, r.fork.kept = g.applied, position{index: g.applied}
		// The base has no stamp, since one from this store's wall clock alone would move the shard's clock.
		l.cut(base{position{l.term, g.applied}, 0, r})
	} else if e := r.entry(l.term, l.last().index+1); !g.saveEntries([]*raftpb.Entry{e}, e.GetIndex()) {
		return false
	}
	l.backs, g.rejoinAt, g.bornThrough = pledge{}, l.last(), l.last().index
	g.enter()
	return true
}
