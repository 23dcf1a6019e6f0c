package replica

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/wire"
)

// A roster is who is in a group. It is never changed in place.
type roster struct {
	index   uint64 // of the entry that brought it in
	voters  []string
	learner string // a store that is catching up to become a voter, if any
	departures
}

// idOf returns a store's number in Raft, which keeps 0 and the greatest
// numbers for itself.
func idOf(name string) uint64 { return xxhash.Sum64String(name)>>1 | 1 }

func (r roster) votes(name string) bool { return slices.Contains(r.voters, name) }
func (r roster) has(name string) bool   { return r.votes(name) || r.learner == name }

func (r roster) members() []string {
	if r.learner == "" {
		return r.voters
	}
	return append(slices.Clone(r.voters), r.learner)
}

func (r roster) confState() *raftpb.ConfState {
	cs := raftpb.EnsureConfState(nil)
	for _, name := range r.voters {
		cs.Voters = append(cs.Voters, idOf(name))
	}
	if r.learner != "" {
		cs.Learners = []uint64{idOf(r.learner)}
	}
	return cs
}

// leaverGone is a change that means nothing to Raft.
const leaverGone = raftpb.ConfChangeUpdateNode

// after returns the roster that a change leads to.
func (r roster) after(kind raftpb.ConfChangeType, name string) roster {
	r.voters = slices.Clone(r.voters)
	r.leavers = slices.Clone(r.leavers)
	strike := func() { r.leavers = slices.DeleteFunc(r.leavers, func(l leaver) bool { return l.name == name }) }
	switch i, last := slices.Index(r.voters, name), len(r.voters)-1; {
	case kind == raftpb.ConfChangeAddLearnerNode:
		r.learner = name
	case kind == raftpb.ConfChangeAddNode:
		r.voters, r.learner = append(r.voters, name), ""
		strike()
	case kind == leaverGone:
		strike()
	case name == r.learner:
		r.learner = ""
	default:
		r.voters[i] = r.voters[last]
		r.voters, r.leavers = r.voters[:last], append(r.leavers, leaver{name, r.index})
	}
	return r
}

func (r roster) encode(e *wire.Encoder) {
	r.encodeMembers(e)
	r.departures.encode(e)
}

func decodeRoster(d *wire.Decoder) roster {
	r := decodeMembers(d)
	r.departures = decodeDepartures(d)
	return r
}

func (r roster) encodeMembers(e *wire.Encoder) {
	e.Uvarint(r.index)
	e.Count(len(r.voters))
	for _, name := range r.voters {
		e.String(name)
	}
	e.String(r.learner)
}

func decodeMembers(d *wire.Decoder) roster {
	r := roster{index: d.Uvarint(), voters: make([]string, d.Count())}
	for i := range r.voters {
		r.voters[i] = d.String()
	}
	r.learner = d.String()
	return r
}

// changeIn returns an entry's change of membership. Each carries the whole
// roster that it leads to, so the log knows the roster at every index.
func changeIn(e *raftpb.Entry) (*raftpb.ConfChange, roster, bool) {
	if e.GetType() != raftpb.EntryConfChange {
		return nil, roster{}, false
	}
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(err) // a leader encoded it, and it passed a checksum
	}
	r := decodeRoster(wire.NewDecoder(change.Context))
	r.index = e.GetIndex()
	return change, r, true
}

// wishOf digests where a topology puts a shard, so that stores can tell
// whether they have read the same one.
func wishOf(stores []string) uint64 { return xxhash.Sum64String(strings.Join(stores, "\x00")) }

// reshape has the leader take one step towards the stores that the topology
// wants: add a learner, promote it once it has caught up, drop the voter that it
// replaces, and forget that one once it has left. The group never has fewer voters than before.
func (g *Group) reshape() {
	r := g.log.roster()
	if g.log.rosterAt(g.log.last().index).index != r.index || g.disputed() {
		return
	}
	switch left := slices.IndexFunc(r.leavers, g.hasLeft); {
	case left >= 0:
		g.change(leaverGone, r.leavers[left].name)
	case r.learner != "" && !slices.Contains(g.wanted, r.learner):
		g.change(raftpb.ConfChangeRemoveNode, r.learner)
	case r.learner != "":
		if rep := g.recentReport(r.learner); rep != nil && rep.caughtUp && rep.roster.index == r.index && g.keepsUp(r.learner) {
			g.change(raftpb.ConfChangeAddNode, r.learner)
		}
	case len(r.voters) > len(g.wanted):
		if name := r.voters[g.surplus(r)]; name != g.core.name && g.wellKnown(r) { // a leader hands over first
			g.change(raftpb.ConfChangeRemoveNode, name)
		}
	default:
		for _, name := range g.wanted {
			if rep := g.recentReport(name); !r.votes(name) && rep != nil && !rep.gone {
				g.change(raftpb.ConfChangeAddLearnerNode, name)
				return
			}
		}
	}
}

// wellKnown reports whether a quorum knows that a roster is committed. Until then,
// a newcomer that lost its disk could be told that it is still a learner, and ask too few.
func (g *Group) wellKnown(r roster) bool {
	knowing := 0
	for _, name := range r.voters {
		if rep := g.reportOf(name); name == g.core.name || rep != nil && rep.roster.index == r.index {
			knowing++
		}
	}
	return knowing >= quorumOf(len(r.voters))
}

// disputed reports whether a wanted store has read another topology. Until an
// edit has reached them all, leaders could move a replica back and forth.
func (g *Group) disputed() bool {
	return slices.ContainsFunc(g.wanted, func(name string) bool {
		rep := g.recentReport(name)
		return rep != nil && !rep.gone && rep.wish != wishOf(g.wanted)
	})
}

// surplus picks the voter to drop from a roster with one too many: a silent
// one, or else the one in the newcomer's place, which is to say its zone.
func (g *Group) surplus(r roster) int {
	unwanted := func(name string) bool { return !slices.Contains(g.wanted, name) }
	if i := slices.IndexFunc(r.voters, func(name string) bool {
		return unwanted(name) && name != g.core.name && g.recentReport(name) == nil
	}); i >= 0 {
		return i
	}
	if i := slices.Index(g.wanted, r.voters[len(r.voters)-1]); i >= 0 && unwanted(r.voters[i]) {
		return i
	}
	return slices.IndexFunc(r.voters, unwanted)
}

func (g *Group) change(kind raftpb.ConfChangeType, name string) {
	to := g.log.roster().after(kind, name)
	to.version = max(to.version, g.core.topology.Version)
	var e wire.Encoder
	to.encode(&e)
	// If Raft drops it, the next beat proposes it again.
	if g.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: new(idOf(name)), Context: e.B}) == nil {
		g.logger.Info("moving a replica", "voters", to.voters, "learner", to.learner, "leavers", to.leavers)
	}
}

// progressOf returns what a leader knows of a member's log.
func (g *Group) progressOf(name string) tracker.Progress { return g.raft.Status().Progress[idOf(name)] }

// keepsUp reports whether a member has all that was committed a beat ago.
func (g *Group) keepsUp(name string) bool { return g.progressOf(name).Match >= g.commitAtBeat }

// newestRoster returns the latest roster that this replica has or has heard of.
func (g *Group) newestRoster() roster {
	if r := g.log.roster(); r.index >= g.heardOf.index {
		g.heardOf = r
	}
	for _, p := range g.core.peers {
		if rep := p.reports[g.shard]; rep != nil && rep.roster.index > g.heardOf.index {
			g.heardOf = rep.roster
		}
	}
	return g.heardOf
}

// heedPromotion has a learner without a leader take a peer's word that it votes.
// Raft would never let it stand, and its log may be the only one at the others' floors.
func (g *Group) heedPromotion() {
	l, name := g.log, g.core.name
	if !g.joined || g.leader != raft.None || l.roster().learner != name {
		return
	}
	for _, r := range g.census().reports {
		if at := r.committed; at.index > l.commit && l.has(at) && l.rosterAt(at.index).votes(name) {
			g.stopRaft() // it starts again with the new roster
			l.commit, l.dirty = at.index, true
		}
	}
}

// retire deletes a replica that neither the topology nor the group wants.
func (g *Group) retire() {
	name := g.core.name
	if slices.Contains(g.wanted, name) || g.working || g.fetching {
		return
	}
	if r := g.newestRoster(); r.index == 0 || r.has(name) {
		return
	}
	g.logger.Info("the shard has moved away; deleting its replica")
	g.forget()
	g.retired = true
	g.publish()
	g.work(func() func() {
		err := g.machine.Wipe()
		return func() {
			if err != nil {
				g.logger.Warn("could not delete the replica's files", "err", err)
			}
			g.core.remove(g)
		}
	})
}
