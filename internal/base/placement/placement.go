// Package placement says where on the ring of hashes a job's series may be.
//
// Series with the same key and hash are kin. Kin live on one shard for life, splits aside: on the candidate that has any
// of them, or else on the newest.
package placement

import (
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A Key names the series that share a row. Series without a job have none, and are placed by their plain hash.
type Key struct{ Tenant, Job, Namespace string }

// A Row has the windows that a key has had, which are its generations, oldest first. It only ever grows.
// A series' candidates are the shards that own its place in each.
type Row struct {
	Key     Key
	Windows []Window
}

// A Window is a part of the ring: ascending ranges that do not overlap. The empty window is the whole ring.
type Window []topology.Range

// Place spreads hashes evenly over the window. It decides where samples are stored, so it can never change.
func (w Window) Place(h topology.Hash) topology.Hash {
	var width uint64
	for _, r := range w {
		width += uint64(r.Last-r.First) + 1
	}
	if width == 0 { // which stands for 2^64
		return h
	}
	offset, _ := bits.Mul64(uint64(h), width)
	for offset > uint64(w[0].Last-w[0].First) {
		offset, w = offset-uint64(w[0].Last-w[0].First)-1, w[1:]
	}
	return w[0].First + topology.Hash(offset)
}
