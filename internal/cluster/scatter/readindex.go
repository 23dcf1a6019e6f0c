package scatter

import (
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A job with GetReadIndexes returns an index in each shard's log that covers every write acknowledged before it. A replica
// that has applied that index can then serve a strong read without a quorum, or any wait.
// From cluster version 4 on, the job also returns the version of a summary that covers the index.

// ByShard has one of those numbers for each shard.
type ByShard map[int]uint64

// encode appends the numbers, in any order.
func (m ByShard) encode(e *wire.Encoder) {
	e.Count(len(m))
	for shard, n := range m {
		e.Int(shard)
		e.Uvarint(n)
	}
}

func decodeByShard(d *wire.Decoder) (m ByShard) {
	for range d.CountUpTo(topology.MaxShards) {
		m.set(d.Int(), d.Uvarint())
	}
	return m
}

// set leaves the reads that are not strong without a map.
func (m *ByShard) set(shard int, n uint64) {
	if *m == nil {
		*m = ByShard{}
	}
	(*m)[shard] = n
}

func (m *ByShard) add(other ByShard) {
	for shard, n := range other {
		m.set(shard, n)
	}
}
