// Package record says which rules are in force, and since when. Query nodes evaluate only that, and their files are proposals.
//
// The record is a set of entries that the first shard replicates. A query node works out each change from its copy, and
// commits it only if no other change has come first. Each commit is an *epoch*. docs/rules.md has the rule for operators.
//
//	propose.go  which text of a file is in force
//	moves.go    which texts come into force together
//	badfiles.go which texts wait for a bad file
//	history.go  when each group and rule began and ended
//
// Nothing here does I/O or reads a clock, and a Record never changes.
package record

import (
	"fmt"
	"maps"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

// The kinds of entry.
const headKind, fileKind, proposalKind, groupKind = "head", "file", "proposal", "group"

// A Record is the entries, decoded. The zero value is the record of a new cluster.
type Record struct {
	Epoch     uint64
	Files     map[uint64]*File
	Proposals map[string]*Proposal // by query node
	Groups    map[uint64]*Group    // by id

	entries *rulestore.State
	decoded map[uint64]proto.Message // by the hashes of the entries
}

// Entries returns the record as the first shard has it.
func (r *Record) Entries() *rulestore.State { return r.entries }

// Next returns the record that has some entries. Those that r has too are the same pointers in both.
func (r *Record) Next(entries *rulestore.State) (*Record, error) {
	if entries.GetHash() == r.entries.GetHash() {
		return r, nil
	}
	next := &Record{
		Files: map[uint64]*File{}, Proposals: map[string]*Proposal{}, Groups: map[uint64]*Group{},
		entries: entries, decoded: make(map[uint64]proto.Message, len(entries.GetGroups())),
	}
	for _, e := range entries.GetGroups() {
		m := r.decoded[e.Hash]
		if m == nil {
			var err error
			if m, err = decode(e); err != nil {
				return nil, fmt.Errorf("the %s %q in the record of rules: %w", e.Namespace, e.Name, err)
			}
		}
		next.decoded[e.Hash] = m
		switch m := m.(type) {
		case *Head:
			next.Epoch = m.Epoch
		case *File:
			id, _ := strconv.ParseUint(e.Name, 16, 64) // Only commit writes it.
			next.Files[id] = m
		case *Proposal:
			next.Proposals[e.Name] = m
		case *Group:
			next.Groups[m.Id] = m
		}
	}
	return next, nil
}

func decode(e *rulestore.Group) (m proto.Message, _ error) {
	switch e.Namespace {
	case headKind:
		m = new(Head)
	case fileKind:
		m = new(File)
	case proposalKind:
		m = new(Proposal)
	case groupKind:
		m = new(Group)
	default:
		return nil, wire.ErrMalformed
	}
	return m, wire.Unmarshal(e.Text, m)
}

// With returns the record after a commit that Propose has made of it, which may be nil.
func (r *Record) With(c *rulestore.Commit) *Record {
	if c == nil {
		return r
	}
	next, err := r.Next(r.entries.With(c))
	if err != nil {
		panic(err)
	}
	return next
}

// IsEmpty reports whether no node has any rules, and none are left to end.
func (r *Record) IsEmpty() bool { return len(r.Files)+len(r.Proposals)+len(r.Groups) == 0 }

// Bytes is what the entries take.
func (r *Record) Bytes() (size int) {
	for _, e := range r.entries.GetGroups() {
		size += len(e.Text)
	}
	return size
}

// Followed returns the texts that a node evaluates: those of the files that it follows, and all that were loaded by the API.
func (r *Record) Followed(node string) (files []*File) {
	for _, h := range r.Proposals[node].GetHoldings() {
		if f := r.Files[h.File]; f != nil {
			files = append(files, f)
		}
	}
	for _, f := range r.Files {
		if f.Stored {
			files = append(files, f)
		}
	}
	return files
}

// Waiting returns the good texts and the removals of a node that are not in force.
func (r *Record) Waiting(node string) (waiting []*Holding) {
	for _, h := range r.Proposals[node].GetHoldings() {
		if h.Gone || h.Refused == 0 && h.Hash != r.Files[h.File].GetHash() {
			waiting = append(waiting, h)
		}
	}
	return waiting
}

// A draft is the next epoch. It replaces an entry to change it.
type draft struct {
	Record
	last *Record
	by   Proposer

	outlines map[uint64]*Group // of the texts that come into force
	revised  bool              // some text has come into force, or gone
}

func (r *Record) draft(by Proposer) *draft {
	next := Record{Epoch: r.Epoch + 1, Files: cloned(r.Files), Proposals: cloned(r.Proposals), Groups: cloned(r.Groups)}
	maps.DeleteFunc(next.Proposals, func(node string, p *Proposal) bool {
		return node == by.Name || !by.Listed(node) && (p.Cluster != by.Cluster || p.Topology <= by.Topology) // Or else this node has yet to hear of it.
	})
	return &draft{Record: next, last: r, by: by, outlines: map[uint64]*Group{}}
}

// cloned is maps.Clone, but never nil.
func cloned[K comparable, V any](m map[K]V) map[K]V {
	if m == nil {
		return map[K]V{}
	}
	return maps.Clone(m)
}

// commit returns what leads from the last epoch to this one, or nil if they are the same.
func (d *draft) commit() *rulestore.Commit {
	hex := func(id uint64) string { return strconv.FormatUint(id, 16) }
	c := &rulestore.Commit{Beside: d.last.entries.GetHash()}
	addChanges(c, fileKind, d.last.Files, d.Files, hex)
	addChanges(c, proposalKind, d.last.Proposals, d.Proposals, func(node string) string { return node })
	addChanges(c, groupKind, d.last.Groups, d.Groups, hex)
	if len(c.Entries) == 0 {
		return nil
	}
	c.Entries = append(c.Entries, rulestore.NewGroup("", headKind, "", wire.Marshal(&Head{Epoch: d.Epoch})))
	return c
}

func addChanges[K comparable, V proto.Message](c *rulestore.Commit, kind string, before, after map[K]V, name func(K) string) {
	for key, m := range after {
		if old := before[key]; any(old) != any(m) && !proto.Equal(old, m) {
			c.Entries = append(c.Entries, rulestore.NewGroup("", kind, name(key), wire.Marshal(m)))
		}
	}
	for key := range before {
		if _, stays := after[key]; !stays {
			c.Entries = append(c.Entries, rulestore.NewGroup("", kind, name(key), nil))
		}
	}
}
