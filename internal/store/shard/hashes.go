package shard

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Hashes says which series are a shard's, and how that came about. It is never modified.
type Hashes struct {
	Range  topology.Range   // zero while the replica of a shard that was born has no state
	Births []topology.Birth // those that led to the shard, and then those of its children
}

// hashesAfter returns those of a shard after some births. first is its range if it is one of the cluster's first shards.
func hashesAfter(shard int, first topology.Range, births []topology.Birth) Hashes {
	h := Hashes{first, births}
	for _, b := range births {
		switch shard {
		case b.Child:
			h.Range = b.Range
		case b.Parent:
			h.Range.Last = b.Range.First - 1
		}
	}
	return h
}

// Takes reports whether the shard has all of the range that a call was made for: see write.Origin.Range.
func (h Hashes) Takes(r topology.Range) bool {
	if r.IsZero() {
		return len(h.Births) == 0
	}
	return h.Range.Covers(r)
}

// Divide returns the hashes of the parent and of the child after a birth.
func (h Hashes) Divide(b topology.Birth) (parent, child Hashes) {
	siblings := func(other topology.Birth) bool { return other.Parent == b.Parent }
	return hashesAfter(b.Parent, h.Range, append(slices.Clip(h.Births), b)), Hashes{b.Range, append(slices.DeleteFunc(slices.Clone(h.Births), siblings), b)}
}

func (h Hashes) proto() (p []*shardpb.Birth) {
	for _, b := range h.Births {
		p = append(p, &shardpb.Birth{Parent: uint32(b.Parent), Child: uint32(b.Child), Range: rangeProto(b.Range), Index: b.Index, Stamp: b.Stamp})
	}
	return p
}

func birthsOf(p []*shardpb.Birth) (births []topology.Birth) {
	for _, b := range p {
		births = append(births, topology.Birth{Parent: int(b.Parent), Child: int(b.Child), Range: rangeOf(b.Range), Index: b.Index, Stamp: b.Stamp})
	}
	return births
}

func rangeProto(r topology.Range) *shardpb.Range {
	if r.IsZero() {
		return nil
	}
	return &shardpb.Range{First: uint64(r.First), Last: uint64(r.Last)}
}

func rangeOf(p *shardpb.Range) topology.Range {
	return topology.Range{First: topology.Hash(p.GetFirst()), Last: topology.Hash(p.GetLast())}
}

// Range is a cheap Status.Range. It may narrow a moment before the samples do, so no read may go by it.
func (r *Replica) Range() topology.Range { return r.machine.shown.Load().owned.Range }
