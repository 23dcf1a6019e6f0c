package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/sleep"
)

// Acknowledged samples of an HA sender may wait in their deciding shard, as a parcel, before they move to their series' shards.
// If they move between two snapshots, they can be in neither. A parcel is safe if it had gone before the point,
// or is still there after the last snapshot. So the shards are copied again until that holds for each that is older than the backup.

// lull is how long no parcel must have gone before the shards are copied again, if any is left.
const lull = 5 * time.Second

// copyWithParcels returns the shards and splits of a backup.
func (j *Job) copyWithParcels(ctx context.Context, point api.BackupPoint) (*Catalogue, error) {
	owed := slices.Clone(point.SetAside)
	// someHaveGone moves on to a later point. owed only shrinks, so the copying ends.
	someHaveGone := func() (gone bool, err error) {
		before := len(owed)
		if before == 0 {
			return false, nil
		}
		if point, err = j.awaitPoint(ctx, point); err != nil {
			return false, fmt.Errorf("cannot tell what became of HA samples that were set aside: %w", err)
		}
		owed = slices.DeleteFunc(owed, func(name uint64) bool {
			_, waits := slices.BinarySearch(point.SetAside, name)
			return !waits
		})
		return len(owed) < before, nil
	}
	for {
		c := new(Catalogue)
		if err := j.copyShards(ctx, c, point); err != nil {
			return nil, err
		}
		gone, err := someHaveGone()
		if !gone {
			return c, err
		}
		j.Logger.Info("HA samples that were set aside may have been stored meanwhile, so what has changed is copied too", "parcelsLeft", len(owed))
		for gone && len(owed) > 0 {
			sleep.For(ctx, lull)
			gone, err = someHaveGone()
		}
		if err == nil {
			j.last = c
			j.present, err = j.To.List(ctx, shardsPrefix)
		}
		if err != nil {
			return nil, err
		}
	}
}

// awaitPoint is pointAfter, but outlasts a change of leader or a split.
func (j *Job) awaitPoint(ctx context.Context, point api.BackupPoint) (api.BackupPoint, error) {
	for began := time.Now(); ; {
		later, err := j.pointAfter(ctx, point)
		if err == nil || time.Since(began) > pointPatience || !sleep.For(ctx, 200*time.Millisecond) {
			return later, err
		}
	}
}
