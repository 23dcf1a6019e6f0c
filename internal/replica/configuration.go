package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A configuration says which stores are in a group, and in what role. It is never changed in place.
type configuration struct {
	index uint64 // of the entry that brought it in; 0 in the zero configuration, which says nothing
	// holders may answer for the shard. There are three, or four at the end of a move.
	holders []string
	// voters are two or more of the holders. The others have been silent, and are learners to Raft.
	voters []string
	// incoming is a learner that is catching up to become a holder, if there is one.
	incoming string
	// outgoing is the store that lost its vote by this change, if one did. A replica that has not
	// heard of this configuration's commit can still be elected with that store's vote. That danger
	// ends once any later configuration is committed. If it is still among the voters, the configuration is joint.
	outgoing string
	removals []removal
	// identity names the history (history.go). It is a random number that a recovery draws, or else the first leader
	// after `fanout init` or a rollback. Until that is committed it is 0, and the shard takes no writes.
	identity  uint64
	ancestors []uint64 // the identities of the histories from which this one has forked, its parent last
	founders  []uint64 // the marks (state.founder) of the folders on which the history began, if `fanout init` began it
	// version is that of the newest topology under which the group has had a leader. If an older
	// topology lacks a store, the store may have been added since, and was not necessarily removed.
	version int
	fork    fork
	births  births
}

// idOf returns a store's number in Raft, which keeps 0 and the greatest
// numbers for itself.
func idOf(name string) uint64 { return xxhash.Sum64String(name)>>1 | 1 }

func (r configuration) votes(name string) bool { return slices.Contains(r.voters, name) }
func (r configuration) holds(name string) bool { return slices.Contains(r.holders, name) }
func (r configuration) has(name string) bool   { return r.holds(name) || r.incoming == name }

// isJoint reports whether the newest of four voters is taking the place of the outgoing one. A quorum is then a majority
// both without the one and without the other. Those two are in one zone, whose loss would leave no three of the four.
func (r configuration) isJoint() bool { return r.votes(r.outgoing) }

// mayBeJoint reports whether a move has just given the group its fourth voter, who is not the outgoing one.
func (r configuration) mayBeJoint() bool {
	return len(r.voters) == topology.Replicas+1 && len(r.members()) == len(r.voters) && r.outgoing != r.holders[topology.Replicas]
}

// sides returns the voters of a joint configuration as they were, and as they will be.
func (r configuration) sides() (before, after []string) {
	return without(r.voters, r.holders[len(r.holders)-1]), without(r.voters, r.outgoing)
}

// hasQuorum reports whether enough voters meet a condition.
func (r configuration) hasQuorum(counts func(name string) bool) bool {
	majorityOf := func(voters []string) bool {
		with := 0
		for _, name := range voters {
			if counts(name) {
				with++
			}
		}
		return with > len(voters)/2
	}
	if !r.isJoint() {
		return majorityOf(r.voters)
	}
	before, after := r.sides()
	return majorityOf(before) && majorityOf(after)
}

// needs reports whether a store is a member, or its vote may still count.
func (r configuration) needs(name string) bool { return r.has(name) || r.outgoing == name }

// before orders the configurations of one history and its ancestors.
func (r configuration) before(s configuration) bool {
	return cmp.Or(cmp.Compare(r.fork.term, s.fork.term), cmp.Compare(r.index, s.index)) < 0
}

func (r configuration) members() []string { return with(r.holders, r.incoming) }

// electorate returns all whose votes may count while this is the latest configuration to be committed.
func (r configuration) electorate() []string { return with(slices.Clip(r.voters), r.outgoing) }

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

func sameStores(a, b []string) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(name string) bool { return !slices.Contains(b, name) })
}

func (r configuration) withVoter(name string) configuration {
	r.holders, r.voters = with(r.holders, name), with(r.voters, name)
	if r.incoming == name {
		r.incoming = ""
	}
	return r.withoutRemoval(name)
}

func (r configuration) withoutVoter(name string) configuration {
	if r.votes(name) {
		r.voters, r.outgoing = without(r.voters, name), name
	}
	return r
}

// withoutHolder drops a holder, and moves the newest holder, which is last in the list, into its
// place.
func (r configuration) withoutHolder(name string) configuration {
	holders, last := slices.Clone(r.holders), len(r.holders)-1
	holders[slices.Index(holders, name)] = holders[last]
	r.holders, r.removals = holders[:last], append(slices.Clip(r.removals), removal{name, r.index})
	return r.withoutVoter(name)
}

// role returns the change that would give a store its place in the configuration.
func (r configuration) role(name string) raftpb.ConfChangeType {
	switch {
	case r.votes(name):
		return raftpb.ConfChangeAddNode
	case r.has(name):
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeRemoveNode
}

func (r configuration) confState() *raftpb.ConfState {
	cs := raftpb.EnsureConfState(nil)
	for _, name := range r.members() {
		if r.votes(name) {
			cs.Voters = append(cs.Voters, idOf(name))
		} else {
			cs.Learners = append(cs.Learners, idOf(name))
		}
	}
	if r.isJoint() {
		before, _ := r.sides()
		cs.Voters = slices.DeleteFunc(cs.Voters, func(id uint64) bool { return id == idOf(r.outgoing) })
		for _, name := range before {
			cs.VotersOutgoing = append(cs.VotersOutgoing, idOf(name))
		}
	}
	return cs
}

// changeTo returns the step that takes Raft from r to next, if one step does.
// Where no store's role differs, the step names no store, and Raft passes over it.
func (r configuration) changeTo(next configuration) (_ raftpb.ConfChangeI, ok bool) {
	switch {
	case r.isJoint():
		_, after := r.sides()
		return &raftpb.ConfChangeV2{}, !next.isJoint() && sameStores(next.voters, after) && len(next.members()) == len(after)
	case next.isJoint():
		before, _ := next.sides()
		return &raftpb.ConfChangeV2{Transition: new(raftpb.ConfChangeTransitionJointExplicit), Changes: []*raftpb.ConfChangeSingle{
			{Type: new(raftpb.ConfChangeAddNode), NodeId: new(idOf(r.incoming))},
			{Type: new(raftpb.ConfChangeRemoveNode), NodeId: new(idOf(next.outgoing))},
		}}, sameStores(r.voters, before) && sameStores(r.members(), next.members()) && r.incoming != ""
	}
	change := &raftpb.ConfChange{}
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

// proposal returns the change that brings in r. It carries the whole configuration and
// nothing else, so the log knows the configuration at every index.
func (r configuration) proposal() *raftpb.ConfChange {
	var e wire.Encoder
	r.encode(&e)
	return &raftpb.ConfChange{Context: e.B}
}

func (r configuration) entry(term, index uint64) *raftpb.Entry {
	data, _ := proto.Marshal(r.proposal()) // no field is required or text
	return &raftpb.Entry{Type: new(raftpb.EntryConfChange), Term: &term, Index: &index, Data: data}
}

// configurationIn returns the configuration that an entry brings in. An entry is checked before it is saved.
func configurationIn(e *raftpb.Entry) (configuration, bool) {
	if !isChange(e) {
		return configuration{}, false
	}
	r, err := parseConfiguration(e)
	return r, err == nil
}

// isChange leaves out the empty entry by which Raft would end a joint configuration unasked. It is never told to.
func isChange(e *raftpb.Entry) bool {
	return e.GetType() == raftpb.EntryConfChange || e.GetType() == raftpb.EntryConfChangeV2 && len(e.Data) > 0
}

func parseConfiguration(e *raftpb.Entry) (configuration, error) {
	var change interface {
		proto.Message
		GetContext() []byte
	} = &raftpb.ConfChange{}
	if e.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return configuration{}, err
	}
	d := wire.NewDecoder(change.GetContext())
	r := decodeConfiguration(d)
	if r.index == 0 {
		d.Fail(errors.New("a change of membership holds no configuration"))
	}
	r.index = e.GetIndex()
	if n := len(r.births); n > 0 && r.births[n-1].Index == 0 {
		r.births[n-1].Index = r.index
	}
	return r, d.Finish()
}

func (r configuration) encode(e *wire.Encoder) {
	if e.Uvarint(r.index); r.index == 0 {
		return
	}
	if len(r.births) > 0 {
		e.Count(0) // which no count of holders is
		e.Message(r.births.message())
	}
	e.Count(len(r.holders))
	for _, name := range r.holders {
		e.String(name)
		e.Bool(r.votes(name))
	}
	e.String(r.incoming)
	e.String(r.outgoing)
	e.Count(len(r.removals))
	for _, l := range r.removals {
		e.String(l.name)
		e.Uvarint(l.held)
	}
	e.Varint(int64(r.version))
	e.Uint64(r.identity)
	encodeIdentities(e, r.ancestors)
	encodeIdentities(e, r.founders)
	r.fork.encode(e)
}

// decodeConfiguration accepts only a configuration that Raft would.
func decodeConfiguration(d *wire.Decoder) configuration {
	r := configuration{index: d.Uvarint()}
	if r.index == 0 {
		return r
	}
	holders := d.Count()
	if holders == 0 {
		r.births, holders = decodeBirths(d), d.Count()
	}
	for range min(holders, mostHolders) {
		name := d.String()
		if r.holders = with(r.holders, name); d.Bool() {
			r.voters = with(r.voters, name)
		}
	}
	r.incoming, r.outgoing = d.String(), d.String()
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		r.removals = append(r.removals, removal{d.String(), d.Uvarint()})
	}
	r.version, r.identity, r.ancestors, r.founders, r.fork = int(d.Varint()), d.Uint64(), decodeIdentities(d), decodeIdentities(d), decodeFork(d)
	if len(r.holders) != holders || len(r.voters) < 2 || r.holds(r.incoming) || r.isJoint() && !r.mayBeJoint() {
		d.Fail(fmt.Errorf("%w: a configuration has the holders %q and the voters %q", wire.ErrMalformed, r.holders, r.voters))
	}
	return r
}

func encodeIdentities(e *wire.Encoder, identities []uint64) {
	e.Count(len(identities))
	for _, identity := range identities {
		e.Uvarint(identity)
	}
}

func decodeIdentities(d *wire.Decoder) (identities []uint64) {
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		identities = append(identities, d.Uvarint())
	}
	if slices.Contains(identities, 0) {
		d.Fail(wire.ErrMalformed)
	}
	return identities
}

// mostHolders is far above what moves and recoveries lead to.
const mostHolders = 16

// newestConfiguration returns the latest committed configuration that this replica has or has heard of.
// Raft never sees one that was only heard of.
func (g *Group) newestConfiguration() configuration {
	if r := g.log.knownConfiguration(); g.heardOf.before(r) {
		g.heardOf = r
	}
	for _, p := range g.core.peers {
		if r := p.reports[g.shard]; r != nil && g.heardOf.before(r.configuration) && !g.reports().isVoid(r.configuration, g.log.last()) {
			g.heardOf = r.configuration
		}
	}
	return g.heardOf
}
