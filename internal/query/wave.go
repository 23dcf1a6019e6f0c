package query

import (
	"cmp"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/topology"
)

// Every light fragment waits for its slowest store. So on a busy node a heavy
// scan takes only one in so many of the stores that it may, unless others queue.
const busyShare = 3

// wave returns how many shards run f at once, or 0 for all.
func (n *Node) wave(f *plan.Fragment, shards int) int {
	if n.config.ScanWidth == 0 || !f.Heavy {
		return f.Wave
	}
	// Each store scans a triple's shards, and equal waves end soonest.
	triples := (shards + topology.Replicas - 1) / topology.Replicas
	width := n.config.ScanWidth
	if waiting, _ := n.config.Pool.Queue(); waiting == 0 && n.scatterer.Busy() {
		width = (width + busyShare - 1) / busyShare
	}
	waves := (triples + width - 1) / width
	return min(cmp.Or(f.Wave, shards), (triples+waves-1)/waves*topology.Replicas)
}
