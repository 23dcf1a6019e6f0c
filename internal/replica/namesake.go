package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// A running process can be out of date too. Its machine may have been replaced while it was only frozen, or restored from a snapshot with its
// memory. Either way a namesake has made promises that it knows nothing of. Only its peers can tell, and they do in every envelope,
// which the process reads before it acts on the rest:
//
//   - A successor has other marks, so it has raised their count of exchanges (marks.go).
//   - The machine that went on after the snapshot has the same marks, so those have a serial, which rises as the log is written.
//
// Both processes may also run at once. Their peers then listen to one of them, or else each envelope would count as another exchange.
// And a peer can tell only if it has met both, which acquaintance.go sees to.

// formerMarks are those that a peer had before an exchange, with its last incarnation and its count of this store's exchanges under them.
type formerMarks struct{ id, incarnation, ownChanges uint64 }

// mostFormerMarks bounds what is remembered of a peer that keeps rebooting.
const mostFormerMarks = 8

func (p *peer) formerIndex(id uint64) int {
	return slices.IndexFunc(p.former, func(f formerMarks) bool { return f.id == id })
}

// predecessor returns the incarnation that the peer last had under other marks, or 0 if this process has not seen that.
func (p *peer) predecessor() uint64 {
	if len(p.former) == 0 {
		return 0
	}
	return p.former[len(p.former)-1].incarnation
}

// replaceMarks notes that a peer has other marks than m, and returns the count that it last sent under those, or 0.
func (c *core) replaceMarks(m *replicapb.PeerMark, id uint64) (ownChanges uint64) {
	p := c.peer(m.Name)
	if i := p.formerIndex(id); i >= 0 {
		ownChanges = p.former[i].ownChanges
		p.former = slices.Delete(p.former, i, i+1)
	}
	if m.Id != 0 {
		p.former = append(p.former[max(0, len(p.former)+1-mostFormerMarks):], formerMarks{m.Id, p.incarnation, m.OwnChanges})
	}
	p.replacedAt = c.host.uptime()
	return ownChanges
}

// isSuperseded reports whether an envelope is from a process that another has replaced, while that other one hears this store or has
// had no time to. So the process to which the store's address leads keeps the name. To ignore an envelope is as safe as to lose it.
func (c *core) isSuperseded(from string, v *envelope) bool {
	p := c.peer(from)
	i := p.formerIndex(v.witness.GetId())
	return i >= 0 && p.former[i].incarnation == v.incarnation && (c.inTouch(from) || c.host.uptime()-max(p.inTouchAt, p.replacedAt) < silence)
}

// digestOf changes whenever a store has other marks, or has counted another exchange of the receiver's.
func digestOf(w *replicapb.Witness) uint64 { return w.GetId() + 3*w.GetRun() + w.GetChanges()<<32 }

// onlyKnocks reports whether an envelope is from a process with other marks that has not heard this store since the last exchange.
// Nobody may be dialling it, as when a replaced machine starts. It gets no report, and so can make no promise that its namesake need hear of.
func (c *core) onlyKnocks(from string, v *envelope) bool {
	m, w := c.peerMark(from), v.witness
	switch {
	case w.GetId() == m.Id && w.GetRun() == m.Run:
		return !m.Answered && v.reports == nil && len(v.messages) > 0 // yieldToNamesake would need the reports, which were lost
	case m.Id == 0 && !slices.ContainsFunc(c.held(), func(g *Group) bool { return !g.log.knownConfiguration().isFounding() }):
		return false // A new store has no shard that a namesake could stop.
	case w == nil || w.Heard == nil:
		return v.echo != c.incarnation
	}
	return w.GetHeard() != digestOf(c.witnessFor(from))
}

// advanceSerial is called at each tick.
func (c *core) advanceSerial() {
	if written := c.written.Load(); written != c.writtenAtSerial {
		c.writtenAtSerial = written
		c.marks.Serial++
		c.markAbsences()
		c.saveMarks()
	}
}

// hearSerials goes by what a peer has heard only if that answers this process, since it may otherwise be of other marks.
func (c *core) hearSerials(m *replicapb.PeerMark, w *replicapb.Witness, answers bool) {
	if w.GetId() != m.Id {
		m.Serial = 0
	}
	m.Serial = max(m.Serial, w.GetSerial())
	if answers && w.GetHeardSerial() > c.marks.Serial {
		c.marks.Serial = w.GetHeardSerial()
		c.yieldToNamesake(m.Name, true, nil)
		for _, g := range c.held() {
			g.current = false
		}
		c.saveMarks()
	}
}

// ownExchanges returns how far a peer's count can have got if it has met no other process under this store's name.
// Under new marks its count starts again, unless they are parting marks from its disk, whose id is that of their run.
func (c *core) ownExchanges(m *replicapb.PeerMark, w *replicapb.Witness) uint64 {
	if w.GetId() != m.Id && w.GetId() != w.GetRun() {
		return 1
	}
	return max(1, m.OwnChanges, m.ChangesAfterParting)
}

// yieldToNamesake acts on a peer's word that it has met another process under this store's name. This one starts over, as if its disk were an old copy.
//
// If the peer has not answered these marks before, the other process may as well be an earlier one. A poll then goes on, and only a
// replica that has joined without that peer starts over, if the two could now be a quorum.
func (c *core) yieldToNamesake(from string, answered bool, reports map[int]*report) {
	yielded := false
	for _, g := range c.held() {
		if !answered && (g.phase != joined || !g.mayHaveVote(from, reports[g.shard])) {
			if g.phase == joined {
				g.metOthers = with(g.metOthers, from)
			}
			continue
		}
		yielded = true
		switch g.phase {
		case joined, repairing:
			g.logger.Warn("a peer has met another or a later process under this store's name, so the replica compares logs again", "peer", from)
			g.pollAgain()
		case nascent:
			g.current, g.rejoinAt = false, position{}
		}
	}
	if yielded {
		c.newIncarnation() // The reports that it has may be from before that process.
	}
}

// leadsForNamesake reports whether a peer that has met another process under this name leads, or stands with a longer
// log, by a vote that this log has not given it. That process may have done so, after this one had taken it for a predecessor.
func (g *Group) leadsForNamesake(from string, m *raftpb.Message) bool {
	if !slices.Contains(g.metOthers, from) || g.log.configurationAt(g.log.last().index).votes(from) {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return g.log.last().before(position{m.GetLogTerm(), m.GetIndex()})
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		return m.GetTerm() >= g.log.term
	}
	return false
}

// mayHaveVote reports whether a store is a voter by this replica's log, or by a later configuration in its own report, which may be nil.
func (g *Group) mayHaveVote(name string, r *report) bool {
	own := g.log.configurationAt(g.log.last().index)
	votesLater := func(r configuration) bool { return own.before(r) && r.votes(name) }
	return own.votes(name) || r != nil && (votesLater(r.configuration) || votesLater(r.proposed))
}
