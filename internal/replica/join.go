package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// A phase is how far a replica has come towards running Raft. Each step has its guard in the function named:
//
//	nascent    -> polling      steerNascent: its parent has shed it, and it may have run here before
//	nascent    -> joined       steerNascent: the same, and it has not
//	polling    -> repairing    join: every voter has answered, and no more than one has lost its log
//	repairing  -> joined       join: its log ends no earlier than the best of theirs
//	polling    -> joined       maySpare: one voter is silent, and marks prove the logs of all others current
//	any        -> recovering   steerRecovery: an operator has asked, and every replica has given a pledge
//	recovering -> joined       fork: it has the best log in reach
//	any        -> polling      pollAgain: its log is damaged, a fork has ended its history, its recovery is refused, or its store has a namesake
//	any        -> yielding     giveWay: its history has lost to another
//	yielding   -> retired      steerYielding: its files are set aside, and a new Group has taken its place
//	any        -> retired      retire: neither the topology nor the group wants it
type phase uint8

const (
	polling phase = iota
	repairing
	recovering
	joined // Raft runs, unless the disk fails or the replica has given a pledge
	retired
	yielding
	nascent // its parent is splitting it off (split.go)
)

// awaitsPoll reports whether the replica has yet to hear from its peers. One that yields is about to start over.
func (p phase) awaitsPoll() bool { return p == polling || p == yielding }

// A rejoin is the state of a replica's repair of its disk, which it goes through at every start,
// before it runs Raft.
//
// The disk may be empty or an old copy, so the replica may have acknowledged entries and cast votes
// that it no longer knows of. But each such entry is in the log of another voter too, and whoever it
// voted for has saved that term. So it polls the other voters, takes the latest of their terms, counts
// its vote in that term as cast, and copies the best of their logs (repair.go). Only then does it
// start its Raft node, which needs no special rules. docs/internals/replication.md has the argument.
type rejoin struct {
	phase phase
	// current says that the log has kept every promise: it has reached its mark (marks.go), or has been repaired.
	current bool
	// voucher, if set, is a voter that it cannot join without (parting.go).
	voucher string
	// rejoinAt is the end of the best log in a conclusive poll, one that every voter has answered. Any
	// such poll is safe, so rejoinAt keeps the earliest end: under load, a target that kept rising
	// could never be reached.
	rejoinAt      position
	foundByQuorum uint64 // see heldByQuorum
	// knownCommit is the latest entry that any replica has reported as committed. It is used only to
	// detect loss: if no voter's log reaches it, two disks have lost it.
	knownCommit position
	knownFork   uint64 // the term of the fork to whose history knownCommit belongs
	// answerAfter is the position beyond which the machine must have applied an entry before the
	// replica answers queries.
	answerAfter position
	// bornThrough is an index beyond which no split has yet led to a replica on this store, in this process or an
	// earlier one. It is known from a mark, or else from a conclusive poll.
	bornThrough uint64
	heardOf     configuration // see newestConfiguration
	// metOthers are stores that had no vote when they told of another process under this name; see leadsForNamesake.
	metOthers []string
	repair
}

// A poll is what the replicas that must be asked have reported in this process's lifetime.
type poll struct {
	silent    []string // the stores that have not reported
	lost      int      // logs that are known to lack entries
	term      uint64   // the latest term of any
	best      position // the latest end of a log
	anyJoined bool
}

// poll asks everyone who may have led the group, or stood for election, with this replica's help.
func (s survey) poll() poll {
	newest, own := s.newest, s.log.report(s.phase)
	asked := newest.electorate()
	if newest.index == 0 {
		asked = slices.Clone(s.wanted) // only to learn that none of them has a log
	}
	p := poll{term: own.term, best: own.last}
	ask := func(names []string) {
		for _, name := range names {
			if !slices.Contains(asked, name) {
				asked = append(asked, name)
			}
		}
	}
	if s.mayLackFork() || s.log.endsAtFork() && own.configuration.fork == newest.fork {
		// Only one store may know whether the fork or the old history went on, and it need not be a voter of either.
		ask(s.listedStores())
	}
	var polled []*report
	for i := 0; i < len(asked); i++ {
		r := s.of(asked[i])
		if asked[i] == s.self {
			r = own
		} else if r == nil || r.phase == nascent { // which says nothing yet of its log
			p.silent = append(p.silent, asked[i])
			continue
		}
		p.term, p.best, p.anyJoined = max(p.term, r.term), later(p.best, r.last), p.anyJoined || r.phase == joined
		polled = append(polled, r)
		if newest.before(r.proposed) { // it may be committed, unknown to all who have reported
			ask(r.proposed.voters)
		}
	}
	own.lost = own.lost || p.best.before(s.marked) // see shortfall.go
	for _, r := range polled {
		// A folder from `fanout init` on which the shard did not begin has taken the place of one that is lost.
		if r.lost || newest.index == 0 || r.founder != 0 && newest.identity != 0 && !slices.Contains(newest.founders, r.founder) {
			p.lost++
		}
	}
	if name, _ := s.mistakable(); name != "" {
		p.silent = with(p.silent, name)
	}
	if s.founds() {
		voters := p.silent
		for _, name := range s.witnesses() {
			r := s.of(name)
			if (r == nil || r.configuration.isFounding() && !slices.Equal(r.configuration.holders, newest.holders)) && !slices.Contains(voters, name) {
				p.silent = append(p.silent, name)
			}
		}
		uncalled := s.uncalled()
		for _, name := range uncalled[:min(len(uncalled), fewStores+1)] { // which is enough for a message
			p.silent = with(p.silent, name)
		}
	}
	if s.mayHaveBeenLeftOut() {
		for _, name := range s.listedStores() {
			if name != s.self && s.of(name) == nil {
				p.silent = with(p.silent, name)
			}
		}
	}
	if p.lost > 0 && !p.anyJoined {
		// The configuration may come from an old disk, and the empty store may have left the group
		// long ago. The topology then names its successor, which the configuration lacks.
		for _, name := range s.wanted {
			if name != s.self && !newest.holds(name) && !slices.Contains(asked, name) && s.of(name) == nil {
				p.silent = with(p.silent, name)
			}
		}
	}
	return p
}

// showsLoss reports whether a committed entry may be on no disk that is left.
func (p poll) showsLoss(knownCommit position) bool {
	return p.lost > 1 || len(p.silent) == 0 && p.best.before(knownCommit)
}

// noteCommit takes in a peer's report of how far the log is committed. Replicas pass such reports on
// to each other, so a false one could outlive every restart. Two rules prevent that. While there is a
// leader, only its report counts, since it has all that is committed. And `fanout recover` voids all
// reports about the history before it.
func (g *Group) noteCommit(from *peer, r *report) {
	if fork := g.newestConfiguration().fork.term; fork > g.knownFork {
		g.knownCommit, g.knownFork = position{}, fork
	}
	switch {
	case r.configuration.fork.term < g.knownFork:
	case g.leads():
		g.knownCommit = position{}
	case g.leader == from.id, g.leader == raft.None && g.reports().isFollowed(r):
		g.knownCommit = r.knownCommit
	case g.leader == raft.None && !g.reports().hearsLeader():
		g.knownCommit = later(g.knownCommit, r.knownCommit)
	}
}

// hearsLeader reports whether a store of this history says that it leads. Raft would not tell a replica that has yet to join.
func (rs reports) hearsLeader() bool {
	return slices.ContainsFunc(rs.peers, func(p *peer) bool {
		r := p.reports[rs.shard]
		return r != nil && rs.isFollowed(r) && p.isHeard(rs.now)
	})
}

// isFollowed reports whether a report is a leader's, and a quorum says that it runs Raft in that term. A
// leader that has been deposed may not know it yet, and lacks what has been committed since.
func (rs reports) isFollowed(leader *report) bool {
	if !leader.leading {
		return false
	}
	return leader.configuration.hasQuorum(func(name string) bool {
		r := rs.recent(name)
		return r != nil && r.phase == joined && r.term == leader.term
	})
}

// When none of its replicas runs, a shard skips leastSkip terms, and up to termSpread more.
const leastSkip, termSpread = 16, 256

// join takes the steps from polling to joined, as far as their guards allow.
func (g *Group) join() {
	p := g.survey().poll()
	if g.phase == polling && g.maySpare(p) {
		g.logger.Info("its mark proves the log current, so it joins without a silent store", "silent", p.silent[0])
		g.rejoinAt, g.answerAfter = g.log.last(), p.best
		g.enter()
		return
	}
	if g.phase == polling && len(p.silent) == 0 && g.survey().mayStraddleNamesake() {
		g.core.newIncarnationInRun()
		return
	}
	if len(p.silent) == 0 && !p.showsLoss(g.leastCommit()) && (g.phase == polling || p.best.before(g.rejoinAt)) {
		if g.phase == polling && !p.anyJoined && p.best.term > foundingTerm {
			// Were two disks old copies, the next term could be one that the shard has had already, and
			// the logs of the two would pass for the same when the latest disk is found. Or that disk would have the better log, and both others give way.
			p.term += leastSkip + g.core.incarnation>>1%termSpread
		}
		if g.phase == polling && !g.current {
			g.bornThrough, g.unproven = max(g.bornThrough, p.best.index), true
		}
		g.phase, g.rejoinAt, g.current = repairing, p.best, false
		g.log.enterTerm(p.term, idOf(g.core.name))
	}
	if g.phase == repairing {
		g.noteFoundByQuorum()
	}
	switch {
	case g.phase == polling:
	case g.log.last().before(g.rejoinAt):
		g.askForExcerpt()
	case g.log.exists():
		g.enter()
	}
}

func (g *Group) enter() {
	g.phase, g.answerAfter, g.current = joined, later(g.answerAfter, g.rejoinAt), true
	g.voucher = ""
	g.log.noteRefilled()
	if g.newestConfiguration().identity != 0 {
		g.log.founder = 0
	}
}

// pollAgain stops Raft, and starts over as after a restart.
func (g *Group) pollAgain() {
	g.stopRaft()
	g.rejoin = rejoin{heardOf: g.heardOf}
}

// enterTerm raises the log's term. The replica may have voted in that term and forgotten it, so it records
// a vote for itself, which keeps it from voting again.
func (l *log) enterTerm(term, self uint64) {
	if term > l.term || term == l.term && l.vote == 0 {
		l.term, l.vote, l.dirty = term, self, true
	}
}

// forget gives up the log but for its term and vote, and starts over as an empty disk would.
func (g *Group) forget() {
	g.stopRaft()
	g.log.erase(g.newestConfiguration())
	g.rejoin = rejoin{}
	g.core.newIncarnationInRun()
}

func (g *Group) caughtUp() bool {
	if r := g.log.configuration(); r.incoming == g.core.name && g.applied < r.index {
		return false // it may lack backfills, since those did not wait for it until it was in the configuration
	}
	return g.phase == joined && g.sound() && g.answerAfter.before(g.stampedAt)
}

func (g *Group) noSoundCopy() bool {
	isSound := func(p *peer) bool { return p.reports[g.shard] != nil && p.reports[g.shard].sound }
	return g.activity != installing && len(g.survey().poll().silent) == 0 && !slices.ContainsFunc(g.core.peers, isSound)
}

func (s survey) whyNotPolled() string {
	why := awaitingLogs + someOf(s.poll().silent, "and")
	if name, teller := s.mistakable(); name != "" {
		why += fmt.Sprintf(": %s knows another process under the name %s; stop any old machine of that name, or mend the link between those two", teller, name)
	}
	return why
}
