package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// A position is the end of a log. Of two logs, the one that ends later holds
// every committed entry that the other does.
type position struct{ term, index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index))
}

func (p position) before(q position) bool { return p.compare(q) < 0 }

func later(p, q position) position {
	if p.before(q) {
		return q
	}
	return p
}

// A base is all that is kept of the entries that have been cut from a log.
type base struct {
	position
	stamp         int64
	configuration configuration
}

// A state is what a replica saves beside its entries.
type state struct {
	term, vote     uint64
	commit         uint64 // saved only along with something else, or for a new configuration
	base           base   // at index 0 if the replica has no log
	lost           bool   // the log is known to lack entries that it once had
	machineCorrupt bool   // the machine is not of the log's history, and must be replaced
	machineDamaged bool   // a read of the machine has failed; it must be replaced, or reloaded
	backs          pledge
	seed           seed
	// founder is a random mark that `fanout init` leaves, until the replica joins a history that has an identity.
	founder uint64
	// boundFor is set if the log was started from a peer's snapshot or log that is older than the peer's last fork. It is a
	// configuration of the peer's history, to which the replica belongs although its log has yet to get there.
	boundFor configuration
	// refilledTo is where the log ended when it had last been lost, and was whole again. It is kept only once the shard has a birth.
	refilledTo uint64
}

// A slot stands for an entry, whose bytes stay on disk.
type slot struct {
	term  uint64
	stamp int64  // the greatest so far
	lead  uint64 // as in Entry, if it is a proposal
	at    wal.Position
}

// A log is one group's part of the node's write-ahead log, and its raft.Storage.
// It holds only entries that are synced.
type log struct {
	state
	dirty       bool   // state must be saved before Raft speaks again
	savedCommit uint64 // a restart finds at least this commit index

	file           *wal.Log
	first          uint64 // index of slots[0]; base.index+1, once replay is over
	slots          []slot
	configurations []configuration // those that the slots bring in
	droppedIn      uint32          // the last segment that has an entry which the log has dropped
	damage         *misread        // while it is set, Raft must not run
}

func (l *log) exists() bool { return l.base.index > 0 }

func (l *log) last() position {
	if len(l.slots) == 0 {
		return l.base.position
	}
	return position{l.slots[len(l.slots)-1].term, l.first + uint64(len(l.slots)) - 1}
}

// baseAt returns the base that a cut at index would leave. The index must be
// from base.index to last().index.
func (l *log) baseAt(index uint64) base {
	if index == l.base.index {
		return l.base
	}
	s := l.slots[index-l.first]
	return base{position{s.term, index}, max(s.stamp, l.base.stamp), l.configurationAt(index)}
}

func (l *log) configurationAt(index uint64) configuration {
	for _, r := range slices.Backward(l.configurations) {
		if r.index <= index {
			return r
		}
	}
	return l.base.configuration
}

// configuration returns who is in the group, as far as this replica knows for sure.
func (l *log) configuration() configuration { return l.configurationAt(l.commit) }

// knownConfiguration is configuration, unless the log is bound for a later history.
func (l *log) knownConfiguration() configuration {
	if r := l.configuration(); r.fork.term >= l.boundFor.fork.term {
		return r
	}
	return l.boundFor
}

// proposedConfiguration returns the last configuration in the log if that is not known to be committed, or else the zero configuration.
func (l *log) proposedConfiguration() configuration {
	if r := l.configurationAt(l.last().index); r.index > l.commit && l.exists() {
		return r
	}
	return configuration{}
}

func (l *log) has(p position) bool {
	term, err := l.Term(p.index)
	return err == nil && term == p.term
}

// firstProposal returns the lead and index of the first, going from an index by steps of 1 or -1. They are 0 if there is none.
func (l *log) firstProposal(from uint64, step int) (lead, index uint64) {
	for i := int(from - l.first); i >= 0 && i < len(l.slots); i += step {
		if l.slots[i].lead != 0 {
			return l.slots[i].lead, l.first + uint64(i)
		}
	}
	return 0, 0
}

// contradicts reports whether a leader's entries take the place of any that are committed here.
func (l *log) contradicts(m *raftpb.Message) bool {
	differs := func(p position) bool {
		if p.index < l.base.index {
			return p.term > l.base.term
		}
		return p.index <= l.commit && !l.has(p)
	}
	return differs(position{m.GetLogTerm(), m.GetIndex()}) ||
		slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return differs(position{e.GetTerm(), e.GetIndex()}) })
}

// add takes in a synced entry, in place of any from its index on.
func (l *log) add(e *raftpb.Entry, at wal.Position) {
	index := e.GetIndex()
	if index < l.first || index > l.first+uint64(len(l.slots)) {
		l.first, l.slots, l.configurations = index, nil, nil // in replay: what came before was cut
	}
	l.slots = l.slots[:index-l.first]
	l.configurations = slices.DeleteFunc(l.configurations, func(r configuration) bool { return r.index >= index })
	s := slot{term: e.GetTerm(), at: at}
	if len(l.slots) > 0 {
		s.stamp = l.slots[len(l.slots)-1].stamp
	}
	if p, ok := proposalIn(e); ok {
		s.stamp, s.lead = max(s.stamp, p.stamp), p.entry(e).Lead
	} else if r, ok := configurationIn(e); ok {
		l.configurations = append(l.configurations, r)
	}
	l.slots = append(l.slots, s)
}

// cut makes b, which is committed, the log's base. The entries after b stay
// only if the log agrees with it. A base at index 0 leaves no log at all.
func (l *log) cut(b base) {
	l.base, l.dirty = b, true
	l.commit = max(l.commit, b.index)
	if b.index > 0 && b.index < l.first && len(l.slots) > 0 {
		return // nothing to drop; in replay, a later base closes any gap
	}
	if i := b.index - l.first; i < uint64(len(l.slots)) && l.slots[i].term == b.term {
		l.noteDropped(l.slots[:i+1])
		l.slots = slices.Clone(l.slots[i+1:])
		l.configurations = slices.DeleteFunc(l.configurations, func(r configuration) bool { return r.index <= b.index })
	} else {
		l.noteDropped(l.slots)
		l.slots, l.configurations, l.commit = nil, nil, b.index
	}
	l.first = b.index + 1
}

func (l *log) noteDropped(slots []slot) {
	if len(slots) > 0 {
		l.droppedIn = max(l.droppedIn, slots[len(slots)-1].at.Segment)
	}
}

// lingers reports whether entries that the log has dropped are still on disk, as after a snapshot or a move.
func (l *log) lingers() bool { return l.droppedIn > 0 && l.droppedIn >= l.file.Oldest() }

// erase drops every entry, and keeps only the configuration r.
func (l *log) erase(r configuration) {
	l.cut(base{configuration: r})
	l.lost, l.damage, l.boundFor = true, nil, configuration{}
}

// lastIn returns the last index that is stored in segment or before it.
func (l *log) lastIn(segment uint32) uint64 {
	n, _ := slices.BinarySearchFunc(l.slots, segment+1, func(s slot, segment uint32) int {
		return cmp.Compare(s.at.Segment, segment)
	})
	return l.base.index + uint64(n)
}

func (l *log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, l.configuration().confState(), nil
}

func (l *log) FirstIndex() (uint64, error) { return l.base.index + 1, nil }
func (l *log) LastIndex() (uint64, error)  { return l.last().index, nil }

func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index > l.last().index:
		return 0, raft.ErrUnavailable
	}
	return l.baseAt(index).term, nil
}

// Entries cannot tell Raft that a read failed, since Raft would panic. It sets
// damage instead, and then nothing that came of the call may be used.
func (l *log) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var size uint64
	for i, s := range l.slots[lo-l.first : hi-l.first] {
		if size += uint64(s.at.Size()); size > maxBytes && i > 0 {
			break
		}
		e, err := l.read(s.at)
		if err != nil { // Each further read could take a failing disk seconds.
			l.damage = cmp.Or(l.damage, &misread{err: err, at: s.at})
			return append(entries, &raftpb.Entry{Term: new(s.term), Index: new(lo + uint64(i))}), nil
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Snapshot only says where the log starts. A follower that is behind that
// fetches the files for itself.
func (l *log) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: new(l.base.term), Index: new(l.base.index), ConfState: l.base.configuration.confState(),
	}}, nil
}
