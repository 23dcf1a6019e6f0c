// Package rulestore holds the rule groups that were loaded by the API, and the record of the rules that are in force.
//
// They are replicated state of the shard that decides the settings, so they are as durable as samples, and are in
// each backup. Query nodes keep only a copy in memory. A State never changes: an edit makes another.
package rulestore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Method is the call that takes a Request, and gives a Reply.
const Method = "rule-groups"

// NewGroup returns a group with its hash.
func NewGroup(owner, namespace, name string, text []byte) *Group {
	return &Group{Owner: owner, Namespace: namespace, Name: name, Text: text, Hash: xxhash.Sum64(fmt.Appendf(nil, "%q%q%q%s", owner, namespace, name, text))}
}

// Covers reports whether g, which may lack a name, stands for another group.
func (g *Group) Covers(other *Group) bool {
	return g.GetOwner() == other.Owner && g.GetNamespace() == other.Namespace && (g.GetName() == "" || g.Name == other.Name)
}

func (g *Group) size() int64 {
	return int64(len(g.Owner) + len(g.Namespace) + len(g.Name) + len(g.Text))
}

func compare(a, b *Group) int {
	return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
}

// Apply returns the state after an edit. Repeating an edit changes nothing, and no limit refuses one that takes no more room. s may be nil.
func (s *State) Apply(edit *Edit) (*State, *Reply) {
	if edit.GetPart() != nil {
		return s.applyPart(edit.Part)
	}
	g := edit.GetGroup()
	next := &State{Groups: slices.DeleteFunc(slices.Clone(s.GetGroups()), g.Covers), Record: s.GetRecord(), Staged: s.GetStaged()}
	if len(g.GetText()) > 0 {
		at, _ := slices.BinarySearchFunc(next.Groups, g, compare)
		next.Groups = slices.Insert(next.Groups, at, g)
	}
	groupsBefore, bytesBefore := s.usage(g.GetOwner())
	groups, bytes := next.usage(g.GetOwner())
	reply := &Reply{OverGroups: edit.GetMostGroups() > 0 && groups > max(groupsBefore, edit.MostGroups), OverBytes: bytes > max(bytesBefore, edit.GetMostBytes())}
	for _, g := range next.Groups {
		next.Hash += g.Hash
	}
	if edit.CheckedBeside != nil && edit.GetCheckedBeside() != s.GetHash() && next.Hash != s.GetHash() {
		reply.OverBytes = true
	}
	if reply.OverGroups || reply.OverBytes {
		return s, reply
	}
	return next, reply
}

// Has reports whether some group has a hash.
func (s *State) Has(hash uint64) bool {
	return slices.ContainsFunc(s.GetGroups(), func(g *Group) bool { return g.Hash == hash })
}

// usage returns the groups of one owner, and the bytes of all.
func (s *State) usage(owner string) (groups, bytes int64) {
	for _, g := range s.GetGroups() {
		bytes += g.size()
		if g.Owner == owner {
			groups++
		}
	}
	return groups, bytes
}

// BytesWith returns what the groups of g's owner take before and after g is stored, and what all others take.
func (s *State) BytesWith(g *Group) (before, after, others int64) {
	after = g.size()
	for _, old := range s.GetGroups() {
		if old.Owner != g.Owner {
			others += old.size()
			continue
		}
		before += old.size()
		if !g.Covers(old) {
			after += old.size()
		}
	}
	return before, after, others
}

// Answer replies to a request that has no edit.
func (s *State) Answer(request *Request) *Reply {
	if request.OfRecord {
		s = s.GetRecord()
	}
	reply := &Reply{StateHash: s.GetHash(), RecordHash: s.GetRecord().GetHash()}
	if !request.WantsGroups || request.StateHash == reply.StateHash {
		return reply
	}
	slices.Sort(request.Known)
	for _, g := range s.GetGroups() {
		if _, known := slices.BinarySearch(request.Known, g.Hash); known {
			g = &Group{Hash: g.Hash}
		}
		reply.Groups = append(reply.Groups, g)
	}
	return reply
}

// Update returns the present state, given a copy of an earlier one. Only the groups that have changed are sent.
func (s *State) Update(call func(*Request) (*Reply, error)) (*State, error) {
	request, known := &Request{StateHash: s.GetHash()}, map[uint64]*Group{}
	reply, err := call(request)
	if err == nil && reply.StateHash != s.GetHash() {
		for _, g := range s.GetGroups() {
			request.Known, known[g.Hash] = append(request.Known, g.Hash), g
		}
		request.WantsGroups = true
		for reply, err = call(request); err == nil && request.learn(reply, known); {
			reply, err = call(request)
		}
	}
	if err != nil || reply.StateHash == s.GetHash() {
		return s, err
	}
	next := new(State)
	for _, g := range reply.Groups {
		next.Groups, next.Hash = append(next.Groups, cmp.Or(known[g.Hash], g)), next.Hash+g.Hash
	}
	if next.Hash != reply.StateHash {
		return s, fmt.Errorf("the %d rule groups that were sent do not add up to their hash", len(next.Groups))
	}
	return next, nil
}
