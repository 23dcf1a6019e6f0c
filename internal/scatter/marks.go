package scatter

import "github.com/fanoutdb/fanout/internal/wire"

// Marks are indexes in the logs of shards, by shard. A barrier returns those
// that cover every write acknowledged before it, and a replica that has applied
// its shard's mark can then serve a strong read without a quorum, or any wait.
type Marks map[int]uint64

// Encode appends the marks, in any order.
func (m Marks) Encode(e *wire.Encoder) {
	e.Count(len(m))
	for shard, index := range m {
		e.Int(shard)
		e.Uvarint(index)
	}
}

// DecodeMarks reads what Encode wrote.
func DecodeMarks(d *wire.Decoder) (m Marks) {
	for range d.Count() {
		m.set(d.Int(), d.Uvarint())
	}
	return m
}

// of returns only the marks of some tasks.
func (m Marks) of(tasks []*task) (some Marks) {
	for _, t := range tasks {
		if index, ok := m[t.shard]; ok {
			some.set(t.shard, index)
		}
	}
	return some
}

// set leaves the reads that are not strong without a map.
func (m *Marks) set(shard int, index uint64) {
	if *m == nil {
		*m = Marks{}
	}
	(*m)[shard] = index
}
