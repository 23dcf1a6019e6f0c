package rulestore

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// partBytes keeps a log entry well under its limit.
const partBytes = 1 << 20

// Send makes a commit, and reports false if another has come first.
func (c *Commit) Send(call func(*Request) (*Reply, error)) (done bool, _ error) {
	whole := wire.Marshal(c)
	hash, offset := xxhash.Sum64(whole), uint64(0)
	for some := range slices.Chunk(whole, partBytes) {
		reply, err := call(&Request{Edit: &Edit{Part: &Part{Commit: hash, Offset: offset, Total: uint64(len(whole)), Bytes: some}}})
		if err != nil || reply.Outdated {
			return false, err
		}
		offset += uint64(len(some))
	}
	return true, nil
}

// applyPart stages a part, and makes the commit that it completes. A first part drops what another commit has staged.
func (s *State) applyPart(p *Part) (*State, *Reply) {
	var before []byte
	if s.GetStaged().GetCommit() == p.Commit {
		before = s.GetStaged().GetBytes()
	}
	switch have := uint64(len(before)); {
	case p.Offset < have: // It has been sent twice.
		return s, new(Reply)
	case p.Offset > have:
		return s, &Reply{Outdated: true}
	}
	next, whole := &State{Groups: s.GetGroups(), Hash: s.GetHash(), Record: s.GetRecord()}, slices.Concat(before, p.Bytes)
	if uint64(len(whole)) < p.Total {
		next.Staged = &Part{Commit: p.Commit, Bytes: whole}
		return next, new(Reply)
	}
	var c Commit
	if wire.Unmarshal(whole, &c) != nil || c.Beside != next.Record.GetHash() {
		return next, &Reply{Outdated: true}
	}
	next.Record = next.Record.With(&c)
	return next, new(Reply)
}

// With returns a record's entries after a commit. s may be nil.
func (s *State) With(c *Commit) *State {
	all := slices.Concat(c.Entries, s.GetGroups())
	slices.SortStableFunc(all, compare)
	all = slices.CompactFunc(all, func(a, b *Group) bool { return compare(a, b) == 0 })
	next := &State{Groups: slices.DeleteFunc(all, func(g *Group) bool { return len(g.Text) == 0 })}
	for _, g := range next.Groups {
		next.Hash += g.Hash
	}
	return next
}
