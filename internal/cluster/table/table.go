// Package table has the calls by which query nodes follow the deciding shard's table of placement, and ask it for room.
//
// A node's copy is always one that the deciding shard has had, and may be old. An old row is safe, since shards turn back
// what is sent under it. That a key has no row, and never will, is only ever the deciding shard's word.
package table

import (
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// These need cluster version 4.
const (
	// MethodAsk sends a Request to the deciding shard's leader.
	MethodAsk = "table"
	// MethodCopy sends a Request without needs to any of its replicas.
	MethodCopy = "table-copy"
	// MethodLoads asks a store a LoadQuestion.
	MethodLoads = "loads"
)

const (
	// MostNeeds bounds a Request.
	MostNeeds = 4096
	// pageBytes bounds a Reply.
	pageBytes = 4 << 20
)

// Answer returns what a table has for a copy at some position.
func Answer(t *placement.Table, position uint64) *Reply {
	if position > t.Position() {
		position = 0
	}
	return &Reply{Change: t.Since(position, pageBytes), Position: t.Position(), Sum: t.Sum()}
}

func protoOf(n placement.Need) *Need {
	p := &Need{Id: n.ID.Proto(), Waiting: n.Waiting, First: uint64(n.Owned.First), Last: uint64(n.Owned.Last), Active: n.Active, Full: n.Full}
	if n.Row != nil {
		p.Row = n.Row.Proto()
	}
	return p
}

// NeedsOf decodes those of a request.
func NeedsOf(r *Request) (needs []placement.Need, err error) {
	for _, p := range r.Needs {
		owned := topology.Range{First: topology.Hash(p.First), Last: topology.Hash(p.Last)}
		n := placement.Need{ID: placement.IDOf(p.Id), Waiting: max(p.Waiting, 0), Owned: owned, Active: p.Active, Full: p.Full}
		if p.Row != nil {
			if n.Row, err = placement.RowOf(p.Row); err != nil {
				return nil, err
			}
		}
		needs = append(needs, n)
	}
	return needs, nil
}

// Owned returns the hashes of the load's shard.
func (l *Load) Owned() topology.Range {
	return topology.Range{First: topology.Hash(l.First), Last: topology.Hash(l.Last)}
}
