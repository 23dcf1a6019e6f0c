package route

import (
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Permit lets the labels of some series of one key go to a shard, for as long as that has not split. It is never modified.
type Permit struct {
	To leader.Owner

	id     placement.ID
	row    *placement.Row // under which the series were located; may be nil
	epoch  uint64
	waives bool // the key can get no more room now, so its row is sent without the quota
}

// Permit returns one for a series that a shard has said it lacks, or nil if the caller must Find the series.
// It returns like, which may be nil, if that serves.
func (r *Router) Permit(labels []byte, hash topology.Hash, to leader.Owner, like *Permit) *Permit {
	table := r.rows.Table()
	id, row, known := rowOf(table, samples.PlacementKeyOf(labels))
	if !known || !to.Hashes.Has(row.Newest().Place(hash)) || !hasOlder(to.Hashes, row, hash) {
		return nil
	}
	permit := Permit{To: to, id: id, row: row, epoch: table.Epoch}
	if like != nil && *like == permit {
		return like
	}
	return new(permit)
}

// Permits are those of one batch. The zero value has none.
type Permits struct {
	last     *Permit
	epoch    uint64
	shortest map[placement.ID]*placement.Row
	waived   map[placement.ID]bool
}

// Add takes the permit of a series that the batch names by its labels.
//
// A batch has one epoch, and one row for each key. Those must be the oldest of its permits, or a shard would begin
// a series that has not been sought in the later generations.
func (all *Permits) Add(p *Permit) {
	if p == all.last {
		return
	}
	if all.last == nil {
		all.epoch, all.shortest, all.waived = p.epoch, map[placement.ID]*placement.Row{}, map[placement.ID]bool{}
	}
	all.last, all.epoch = p, min(all.epoch, p.epoch)
	if row, has := all.shortest[p.id]; !has || p.row.Generations() < row.Generations() || p.row.Generations() == row.Generations() && p.row.Follows(row) {
		all.shortest[p.id] = p.row
	}
	if p.waives {
		all.waived[p.id] = true
	}
}

// Placement returns what the batch says of its permits, which may be nil.
func (all *Permits) Placement() *write.Placement {
	said := &write.Placement{Epoch: all.epoch}
	for _, id := range slices.SortedFunc(maps.Keys(all.shortest), placement.ID.Compare) {
		if row := all.shortest[id]; row != nil {
			sent := row.Proto()
			if all.waived[id] {
				sent.Quota = 0
			}
			said.Rows = append(said.Rows, sent)
		}
	}
	if said.Epoch == 0 && said.Rows == nil {
		return nil
	}
	return said
}
