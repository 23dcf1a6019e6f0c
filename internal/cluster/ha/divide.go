package ha

import (
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Within returns the state of the groups whose hashes are in a range, for a shard that splits. It shares their memory.
func (s *State) Within(r topology.Range) *State {
	outside := func(group uint64) bool { return !r.Has(topology.Hash(group)) }
	own := &State{
		Senders: maps.Clone(s.Senders), Families: maps.Clone(s.Families), Groups: maps.Clone(s.Groups),
		Serial: s.Serial, Stamp: s.Stamp, Outage: s.Outage, Upgraded: s.Upgraded, Version: s.Version, ErasedAt: s.ErasedAt,
		ComingWindow: s.ComingWindow, ComingUntil: s.ComingUntil, Fences: slices.Clone(s.Fences),
	}
	maps.DeleteFunc(own.Senders, func(_ uint64, s *Sender) bool {
		unheard := s.Joined == 0 && s.Group == 0 // since cluster version 1, which did not record its group
		return !unheard && outside(s.Group)
	})
	maps.DeleteFunc(own.Families, func(_ uint64, f *Family) bool { return outside(f.Group) })
	maps.DeleteFunc(own.Groups, func(group uint64, _ *Group) bool { return outside(group) })
	return own
}
