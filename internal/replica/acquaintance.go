package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/replica/replicapb"
)

// Beside its reports, a store says under which marks it knows the other stores of those shards, and for how long it has been without each.
//
// A replaced machine learns of its successor from any peer that has met that one (namesake.go). So it does no harm, as long as
// no store votes that has not. A successor polls every voter, which leaves a store that gets its vote later, and one that has forgotten.
// The leader looks out for the first (mayVote), and the second for itself (mistakable).

// An acquaintance is the part of a peer that stores compare.
type acquaintance struct {
	marksID uint64 // as in its PeerMark
	// absentBefore is how long it had been out of touch when this process started, by the marks or by a peer's word. It is 0 once it is heard.
	absentBefore time.Duration
	// isNew says that the two have first heard each other under their present marks in this store's present incarnation.
	isNew bool

	// The rest came with its reports.
	tells     bool // false for a build before cluster version 5, which is taken to agree
	knows     []*replicapb.Acquaintance
	knewUsFor uint64 // its Witness.Predecessor
}

func (c *core) recall(name string) acquaintance {
	m := c.peerMark(name)
	return acquaintance{marksID: m.Id, absentBefore: time.Duration(m.Absent) * time.Millisecond}
}

// absentFor is unheardFor, but does not start again with the process.
func (c *core) absentFor(name string) time.Duration {
	return c.unheardFor(name) + c.peer(name).absentBefore
}

// absence is absentFor as it is told and saved. Any longer one has the same effect.
func (c *core) absence(name string) int64 { return min(c.absentFor(name), demoteAfter).Milliseconds() }

func (c *core) markAbsences() {
	for _, p := range c.peers {
		c.peerMark(p.name).Absent = c.absence(p.name)
	}
}

func (c *core) acquaintancesFor(to *peer, reports map[int]*report) (all []*replicapb.Acquaintance) {
	var names []string
	for _, shard := range slices.Sorted(maps.Keys(reports)) {
		if g := c.group(shard); g != nil {
			for _, stores := range [][]string{g.wanted, g.heardOf.holders, {g.heardOf.incoming, g.heardOf.outgoing}} {
				for _, name := range stores {
					names = with(names, name)
				}
			}
		}
	}
	for _, name := range without(without(names, c.name), to.name) {
		a := &replicapb.Acquaintance{Name: name, Id: c.peerMark(name).Id}
		if i, met := findPeer(c.peers, name); met && a.Id != 0 {
			a.Absent, a.Mutual = c.absence(name), c.peers[i].reports != nil
		}
		all = append(all, a)
	}
	return all
}

func (c *core) hearAcquaintances(from *peer, w *replicapb.Witness) {
	from.tells, from.knows, from.knewUsFor = w != nil && w.Heard != nil, w.GetAcquaintances(), w.GetPredecessor()
	for _, a := range from.knows {
		if i, met := findPeer(c.peers, a.Name); met && c.peers[i].inTouchAt == 0 && c.peers[i].reports == nil {
			p := c.peers[i]
			p.absentBefore = max(p.absentBefore, min(time.Duration(a.Absent)*time.Millisecond, demoteAfter)-c.host.uptime())
		}
	}
}

// tellOfMeeting sends reports at once to those who may be waiting to hear that this store has met a peer.
func (c *core) tellOfMeeting(name string) {
	for _, g := range c.held() {
		if r := g.heardOf; r.identity != 0 && r.needs(name) {
			for _, p := range c.peers {
				p.owed = p.owed || p.name != name && r.needs(p.name)
			}
		}
	}
}

// accountOf returns what the peer has said of a third store, or nil.
func (p *peer) accountOf(name string) *replicapb.Acquaintance {
	if i := slices.IndexFunc(p.knows, func(a *replicapb.Acquaintance) bool { return a.Name == name }); i >= 0 {
		return p.knows[i]
	}
	return nil
}

// reporter returns a peer that has reported on the shard, or nil.
func (rs reports) reporter(name string) *peer {
	if i, met := findPeer(rs.peers, name); met && rs.peers[i].reports[rs.shard] != nil {
		return rs.peers[i]
	}
	return nil
}

// mayVote reports whether a learner and each other voter have heard each other, as the processes that this leader knows.
func (g *Group) mayVote(learner string, r configuration) bool {
	l := g.core.peer(learner) // of whatever history, since only a voter's can stop this one for `fanout recover`
	return l.reports != nil && !slices.ContainsFunc(without(r.voters, g.core.name), func(voter string) bool {
		a := l.accountOf(voter)
		return l.tells && (!a.GetMutual() || a.Id != g.core.peer(voter).marksID)
	})
}

// answerers returns the other stores of the electorate that have answered a poll. It returns none if the replica has its
// marks, and so has counted every process that matters, or if the shard has yet to take a write.
func (s survey) answerers() (peers []*peer) {
	if s.phase != polling || s.current || s.newest.identity == 0 {
		return nil
	}
	for _, name := range s.newest.electorate() {
		if p := s.reporter(name); p != nil && !s.of(name).gone {
			peers = append(peers, p)
		}
	}
	return peers
}

// mistakable returns a store whose answer may be from the wrong process, and the peer that knows it under other marks.
// A process that has yet to hear that peer itself is no danger.
func (s survey) mistakable() (name, teller string) {
	peers := s.answerers()
	for _, p := range peers {
		for _, t := range peers {
			if id := t.accountOf(p.name).GetId(); id != 0 && id != p.marksID && (s.of(p.name).phase != polling || s.of(p.name).current) {
				return p.name, t.name
			}
		}
	}
	return "", ""
}

// mayStraddleNamesake reports whether a poll must be repeated, since one peer's report may be from long before another was first met.
//
//   - The first may since have met another process than this store has. Of two stores that ask again, one will hear that.
//   - This machine may have been frozen meanwhile, and the second cannot tell it from a successor. Then the two have known different processes before it.
func (s survey) mayStraddleNamesake() bool {
	if !s.log.exists() && !slices.Contains(s.newest.electorate(), s.self) {
		return false // It cannot get a vote without mayVote.
	}
	peers := s.answerers()
	for _, p := range peers {
		for _, t := range peers {
			a := t.accountOf(p.name)
			if p != t && p.isNew && p.tells && t.tells && (a != nil && a.Id == 0 || p.knewUsFor == 0 || p.knewUsFor != t.knewUsFor) {
				return true
			}
		}
	}
	return false
}
