package scatter

import (
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// ReadIndexes are indexes in the logs of shards, by shard. A job with GetReadIndexes returns those
// that cover every write acknowledged before it, and a replica that has applied
// its shard's read index can then serve a strong read without a quorum, or any wait.
type ReadIndexes map[int]uint64

// Encode appends the indexes, in any order.
func (m ReadIndexes) Encode(e *wire.Encoder) {
	e.Count(len(m))
	for shard, index := range m {
		e.Int(shard)
		e.Uvarint(index)
	}
}

// DecodeReadIndexes reads what Encode wrote.
func DecodeReadIndexes(d *wire.Decoder) (m ReadIndexes) {
	for range d.CountUpTo(topology.MaxShards) {
		m.set(d.Int(), d.Uvarint())
	}
	return m
}

// set leaves the reads that are not strong without a map.
func (m *ReadIndexes) set(shard int, index uint64) {
	if *m == nil {
		*m = ReadIndexes{}
	}
	(*m)[shard] = index
}
