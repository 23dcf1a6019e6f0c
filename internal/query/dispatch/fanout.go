package dispatch

import (
	"cmp"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A small fragment waits for its slowest store, so it suffers from every heavy scan.
// On a busy node, a heavy scan therefore runs on only a third of ScanWidth stores at
// once, unless other heavy scans are waiting for it to end.
const busyShare = 3

// maxFanout returns how many shards run f at once, or 0 for all.
func (d *Dispatcher) maxFanout(f *plan.Fragment, shards int) int {
	if d.config.ScanWidth == 0 || !f.Heavy {
		return f.MaxFanout
	}
	// Each store scans a triple's shards, and groups of equal size end soonest.
	triples := (shards + topology.Replicas - 1) / topology.Replicas
	width := d.config.ScanWidth
	if waiting, _ := d.config.Pool.Queue(); waiting == 0 && d.config.Scatterer.Busy() {
		width = (width + busyShare - 1) / busyShare
	}
	groups := (triples + width - 1) / width
	return min(cmp.Or(f.MaxFanout, shards), (triples+groups-1)/groups*topology.Replicas)
}
