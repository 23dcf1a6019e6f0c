package replica

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// A store cannot tell from its disk alone whether that is an old copy, so it polls every voter before it
// runs Raft (join.go). But the machine's memory outlives the process. Before a replica sends a vote or an
// acknowledgement, its store writes a mark there: the replica's history, term, vote and last entry. A log that
// has reached its mark is current. It has kept every promise, so it needs no repair, and can do without a silent voter.
//
// Marks are out of date if the store has run on another machine since they were written. That process had other marks,
// and had to poll every voter. So each store counts how often a peer's marks have been exchanged, and a store
// gives up its marks if a peer's count has risen. No replica relies on a mark until another voter has told it that count.

// loadMarks takes up the marks that the store's last process on this machine has left, or else the parting marks on its disk (parting.go).
func (c *core) loadMarks(saved []byte) {
	if wire.Unmarshal(saved, &c.marks) != nil {
		c.marks = replicapb.Marks{}
	}
	c.marks.Id = cmp.Or(c.marks.Id, c.incarnation)
	c.noteLastMarks(slices.Concat(c.marks.Earlier, c.marks.Logs))
	for _, m := range c.marks.Logs {
		if g := c.group(int(m.Shard)); g != nil {
			g.current, g.bornThrough = g.log.reaches(m), m.BornThrough
			g.voucher = m.Voucher
			if err := c.file.Doubt(); err != nil && !g.current { // A mark follows a sync, so no crash has torn that batch.
				g.logger.Error("the log has lost entries, which will be fetched from peers", "err", err)
				g.log.lost, g.log.dirty = true, true
			}
		}
	}
	if c.marks.Parting {
		c.resumeAfterParting()
	}
}

// reaches reports whether the log has all that a mark covers. It may have more, since the disk is written first.
func (l *log) reaches(m *replicapb.LogMark) bool {
	r := l.configuration()
	hasEntries := m.LastIndex < l.base.index || l.has(position{m.LastTerm, m.LastIndex})
	hasVote := l.term > m.Term || l.term == m.Term && (m.Vote == 0 || l.vote == m.Vote)
	return l.exists() && !l.lost && r.identity == m.History && r.index >= m.Configuration && hasEntries && hasVote
}

// isCurrent reports whether the log is known to have kept every promise, and a mark can say so. No mark covers a pledge.
func (g *Group) isCurrent() bool {
	return g.current && g.log.backs.term == 0 && g.log.damage == nil && g.log.configuration().identity != 0
}

// saveMarks must follow every write to the log, before any message that rests on that write.
func (c *core) saveMarks() {
	c.noteBirths()
	c.marks.Logs, c.marks.Earlier = c.marks.Logs[:0], c.marks.Earlier[:0]
	for _, g := range c.held() {
		if l, r := g.log, g.log.configuration(); g.isCurrent() {
			c.marks.Logs = append(c.marks.Logs, &replicapb.LogMark{
				Shard: uint32(g.shard), History: r.identity, Configuration: r.index,
				Term: l.term, Vote: l.vote, LastTerm: l.last().term, LastIndex: l.last().index, BornThrough: g.bornThrough, Voucher: g.voucher,
				CommitTerm: l.baseAt(l.commit).term, CommitIndex: l.commit,
			})
		}
	}
	c.noteLastMarks(c.marks.Logs)
	for _, m := range c.lastMarks {
		if !slices.Contains(c.marks.Logs, m) {
			c.marks.Earlier = append(c.marks.Earlier, m)
		}
	}
	c.host.saveMarks(wire.Marshal(&c.marks))
}

// peerMark returns the record of another store's marks. It outlives the peer, since a count must never start again.
func (c *core) peerMark(name string) *replicapb.PeerMark {
	i, found := slices.BinarySearchFunc(c.marks.Peers, name, func(m *replicapb.PeerMark, name string) int { return strings.Compare(m.Name, name) })
	if !found {
		c.marks.Peers = slices.Insert(c.marks.Peers, i, &replicapb.PeerMark{Name: name})
	}
	return c.marks.Peers[i]
}

func (c *core) witnessFor(name string) *replicapb.Witness {
	m := c.peerMark(name)
	return &replicapb.Witness{
		Id: c.marks.Id, Run: c.marks.Run, Serial: c.marks.Serial, Changes: m.Changes, HeardSerial: m.Serial, Topology: c.recorded, Cramped: c.cramped,
	}
}

// hearWitness takes in what an envelope says of marks, before anything is sent in reply. A peer that
// has other marks than before has lost its count, so it cannot vouch for this store's marks either.
func (c *core) hearWitness(from string, v *envelope) {
	m, w := c.peerMark(from), v.witness
	exchanged := w.GetId() != m.Id || w.GetRun() != m.Run
	answers := v.echo == c.incarnation
	c.hearSerials(m, w, answers)
	if !exchanged && w.GetChanges() <= m.OwnChanges && (m.Answered || !answers) {
		return
	}
	if exchanged {
		m.Changes++
		c.tellOfMeeting(from)
	}
	var told uint64 // by these marks, if the peer has had them before
	if w.GetId() != m.Id {
		told = c.replaceMarks(m, w.GetId())
	}
	if w.GetChanges() > max(told, c.ownExchanges(m, w)) {
		c.yieldToNamesake(from, m.Answered, v.reports)
	}
	outdated := w.GetId() != m.Id || w.GetChanges() > max(m.OwnChanges, m.ChangesAfterParting)
	if w.GetId() != m.Id {
		m.OwnChanges, m.ChangesAfterParting = told, 0
	}
	p := c.peer(from)
	p.marksID, p.isNew = w.GetId(), p.isNew || w.GetId() != m.Id || answers && !m.Answered
	m.Id, m.Run, m.OwnChanges = w.GetId(), w.GetRun(), max(m.OwnChanges, w.GetChanges())
	m.Answered = m.Answered || answers
	for _, g := range c.held() {
		if outdated && g.phase != joined && g.log.configurationAt(g.log.last().index).votes(from) {
			g.current = false
		}
	}
	c.saveMarks()
}

// maySpare reports whether a replica that is polling may join without the one store that has not answered.
//
// Its own log must be current, and so must those of all other voters, so that p.best is past every acknowledged write. One of those must
// vote both in the last configuration of this log and in any that has followed. So it has met any process that has run under this store's name since.
// The polls that guard against forks spare nobody.
func (g *Group) maySpare(p poll) bool {
	if len(p.silent) != 1 || p.silent[0] == g.voucher || !g.isCurrent() || p.best.before(g.knownCommit) {
		return false
	}
	l, s, silent := g.log, g.survey(), p.silent[0]
	last := l.configurationAt(l.last().index)
	if last.fork.term < s.newest.fork.term || s.mayLackFork() || l.endsAtFork() || s.mayHaveBeenLeftOut() {
		return false
	}
	othersIn := func(r configuration) []string { return without(without(r.voters, g.core.name), silent) }
	witnesses := othersIn(last)
	if last.before(s.newest) {
		last = s.newest
	}
	for _, r := range append(s.proposedOn(othersIn(last)), last) {
		witnesses = slices.DeleteFunc(witnesses, func(name string) bool { return !r.votes(name) })
		if r.fork != last.fork || slices.ContainsFunc(othersIn(r), func(name string) bool { return s.of(name) == nil || !s.of(name).current }) {
			return false
		}
	}
	return len(witnesses) > 0 && s.lastWord(silent) == nil && g.core.unheardFor(silent) >= silence
}
