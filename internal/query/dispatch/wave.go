package dispatch

import (
	"cmp"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/topology"
)

// A small fragment waits for its slowest store, so it suffers from every heavy scan.
// On a busy node, a heavy scan therefore runs on only a third of ScanWidth stores at
// once, unless other heavy scans are waiting for it to end.
const busyShare = 3

// wave returns how many shards run f at once, or 0 for all.
func (d *Dispatcher) wave(f *plan.Fragment, shards int) int {
	if d.config.ScanWidth == 0 || !f.Heavy {
		return f.Wave
	}
	// Each store scans a triple's shards, and equal waves end soonest.
	triples := (shards + topology.Replicas - 1) / topology.Replicas
	width := d.config.ScanWidth
	if waiting, _ := d.config.Pool.Queue(); waiting == 0 && d.config.Scatterer.Busy() {
		width = (width + busyShare - 1) / busyShare
	}
	waves := (triples + width - 1) / width
	return min(cmp.Or(f.Wave, shards), (triples+waves-1)/waves*topology.Replicas)
}
