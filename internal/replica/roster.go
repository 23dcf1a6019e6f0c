package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A roster is a group's configuration. It is never changed in place.
type roster struct {
	index uint64 // of the entry that brought it in; 0 in the zero roster, which says nothing
	// holders may answer for the shard. There are three, or four at the end of a move.
	holders []string
	// voters are two or more of the holders. The others have been silent, and are learners to Raft.
	voters []string
	// newcomer is a learner that is catching up to become a holder, if there is one.
	newcomer string
	// outgoing is the store whose vote this change took, if it took one. A replica
	// that has not heard of this roster's commit can still be elected with that vote,
	// but not once any later roster is committed.
	outgoing string
	leavers  []leaver
	// version is that of the newest topology under which the roster has changed.
	// An older one may lack a store because it had not been added yet.
	version int
	fork    fork
}

// idOf returns a store's number in Raft, which keeps 0 and the greatest
// numbers for itself.
func idOf(name string) uint64 { return xxhash.Sum64String(name)>>1 | 1 }

func (r roster) votes(name string) bool { return slices.Contains(r.voters, name) }
func (r roster) holds(name string) bool { return slices.Contains(r.holders, name) }
func (r roster) has(name string) bool   { return r.holds(name) || r.newcomer == name }

func (r roster) before(s roster) bool {
	return cmp.Or(cmp.Compare(r.fork.term, s.fork.term), cmp.Compare(r.index, s.index)) < 0
}

func (r roster) members() []string { return with(r.holders, r.newcomer) }

// electorate returns all whose votes may count while this is the latest roster to be committed.
func (r roster) electorate() []string { return with(slices.Clip(r.voters), r.outgoing) }

// with returns a list that has name, unless name is empty. It leaves names as it is.
func with(names []string, name string) []string {
	if name == "" || slices.Contains(names, name) {
		return names
	}
	return append(slices.Clip(names), name)
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(n string) bool { return n == name })
}

func (r roster) withVoter(name string) roster {
	r.holders, r.voters = with(r.holders, name), with(r.voters, name)
	if r.newcomer == name {
		r.newcomer = ""
	}
	return r.withoutLeaver(name)
}

func (r roster) withoutVoter(name string) roster {
	if r.votes(name) {
		r.voters, r.outgoing = without(r.voters, name), name
	}
	return r
}

// withoutHolder puts the last holder, who came last, in the place of the one that leaves.
func (r roster) withoutHolder(name string) roster {
	holders, last := slices.Clone(r.holders), len(r.holders)-1
	holders[slices.Index(holders, name)] = holders[last]
	r.holders, r.leavers = holders[:last], append(slices.Clip(r.leavers), leaver{name, r.index})
	return r.withoutVoter(name)
}

// role returns the change that would give a store its place in the roster.
func (r roster) role(name string) raftpb.ConfChangeType {
	switch {
	case r.votes(name):
		return raftpb.ConfChangeAddNode
	case r.has(name):
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeRemoveNode
}

func (r roster) confState() *raftpb.ConfState {
	cs := raftpb.EnsureConfState(nil)
	for _, name := range r.members() {
		if r.votes(name) {
			cs.Voters = append(cs.Voters, idOf(name))
		} else {
			cs.Learners = append(cs.Learners, idOf(name))
		}
	}
	return cs
}

// changeTo returns the step that takes Raft from r to next, if one step does.
// Where no store's role differs, the step names no store, and Raft passes over it.
func (r roster) changeTo(next roster) (change *raftpb.ConfChange, ok bool) {
	change = &raftpb.ConfChange{}
	for _, name := range slices.Concat(r.members(), next.members()) {
		if role := next.role(name); role != r.role(name) {
			if change.NodeId != nil && change.GetNodeId() != idOf(name) {
				return nil, false
			}
			change.Type, change.NodeId = &role, new(idOf(name))
		}
	}
	return change, true
}

// proposal returns the change that brings in r. It carries the whole roster and
// nothing else, so the log knows the roster at every index.
func (r roster) proposal() *raftpb.ConfChange {
	var e wire.Encoder
	r.encode(&e)
	return &raftpb.ConfChange{Context: e.B}
}

func (r roster) entry(term, index uint64) *raftpb.Entry {
	data, _ := proto.Marshal(r.proposal()) // no field is required or text
	return &raftpb.Entry{Type: new(raftpb.EntryConfChange), Term: &term, Index: &index, Data: data}
}

// rosterIn returns the roster that an entry brings in. An entry is checked before it is saved.
func rosterIn(e *raftpb.Entry) (roster, bool) {
	if e.GetType() != raftpb.EntryConfChange {
		return roster{}, false
	}
	r, err := parseRoster(e)
	return r, err == nil
}

func parseRoster(e *raftpb.Entry) (roster, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(e.Data, &change); err != nil {
		return roster{}, err
	}
	d := wire.NewDecoder(change.Context)
	r := decodeRoster(d)
	if r.index == 0 {
		d.Fail(errors.New("a change of roster holds no roster"))
	}
	r.index = e.GetIndex()
	return r, d.Finish()
}

func (r roster) encode(e *wire.Encoder) {
	if e.Uvarint(r.index); r.index == 0 {
		return
	}
	e.Count(len(r.holders))
	for _, name := range r.holders {
		e.String(name)
		e.Bool(r.votes(name))
	}
	e.String(r.newcomer)
	e.String(r.outgoing)
	e.Count(len(r.leavers))
	for _, l := range r.leavers {
		e.String(l.name)
		e.Uvarint(l.held)
	}
	e.Varint(int64(r.version))
	e.Uvarint(r.fork.term)
	r.fork.kept.encode(e)
}

// decodeRoster accepts only a roster that Raft would.
func decodeRoster(d *wire.Decoder) roster {
	r := roster{index: d.Uvarint()}
	if r.index == 0 {
		return r
	}
	holders := d.Count()
	for range min(holders, mostHolders) {
		name := d.String()
		if r.holders = with(r.holders, name); d.Bool() {
			r.voters = with(r.voters, name)
		}
	}
	r.newcomer, r.outgoing = d.String(), d.String()
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		r.leavers = append(r.leavers, leaver{d.String(), d.Uvarint()})
	}
	r.version, r.fork = int(d.Varint()), fork{d.Uvarint(), decodePosition(d)}
	if len(r.holders) != holders || len(r.voters) < 2 || r.holds(r.newcomer) {
		d.Fail(fmt.Errorf("%w: a roster has the holders %q and the voters %q", wire.ErrMalformed, r.holders, r.voters))
	}
	return r
}

// mostHolders is far above what moves and recoveries lead to.
const mostHolders = 16

// newestRoster returns the latest committed roster that this replica has or has heard of.
// Raft never sees one that was only heard of.
func (g *Group) newestRoster() roster {
	if r := g.log.roster(); g.heardOf.before(r) {
		g.heardOf = r
	}
	for _, p := range g.core.peers {
		if r := p.reports[g.shard]; r != nil && g.heardOf.before(r.roster) {
			g.heardOf = r.roster
		}
	}
	return g.heardOf
}
