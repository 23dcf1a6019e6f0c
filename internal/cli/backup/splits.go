package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/replica"
)

// Shards split and move while they are copied. A snapshot names the children that it has given series to, and a
// backup has just the first shards and all children that its snapshots name. So it has each series once.

// pointPatience is how long a query node may take to hear of a split that a store has made.
const pointPatience = 30 * time.Second

// takePoint asks the cluster which shards it has now, where they are, and how far they have got.
func (j *Job) takePoint(ctx context.Context) (point api.BackupPoint, err error) {
	stating := *j.Client
	stating.Header = http.Header{api.BackupVersionHeader: {fmt.Sprint(int(version.Newest))}}
	maps.Copy(stating.Header, j.Client.Header)
	if err := stating.Post(ctx, "backup", &point); err != nil {
		return point, err
	}
	if _, err := layoutOf(len(point.Shards), point.Splits).Ranges(); err != nil {
		return point, fmt.Errorf("the query node's list of shards is malformed: %w", err)
	}
	return point, nil
}

// layoutOf returns a topology that says only how its shards divide the hashes.
func layoutOf(shards int, splits []topology.Split) *topology.Topology {
	return &topology.Topology{Shards: make([][]string, shards), Splits: splits}
}

func (c *Catalogue) layout() *topology.Topology { return layoutOf(len(c.Shards), c.Splits) }

func (c *Catalogue) firstShards() int { return len(c.Shards) - len(c.Splits) }

// has reports whether a catalogue, which may be nil, has a snapshot of a shard.
func (c *Catalogue) has(shard int) bool {
	return c != nil && shard >= 0 && shard < len(c.Shards) && len(c.Shards[shard].Files) > 0
}

// shardsIn returns those that exist at a point.
func shardsIn(point api.BackupPoint) (shards []int) {
	for id, p := range point.Shards {
		if id < len(point.Shards)-len(point.Splits) || p.Index > 0 {
			shards = append(shards, id)
		}
	}
	return shards
}

// copyShards fills in a catalogue's shards and splits.
func (j *Job) copyShards(ctx context.Context, c *Catalogue, point api.BackupPoint) (err error) {
	for wanted := shardsIn(point); len(wanted) > 0; wanted = slices.DeleteFunc(c.children(), c.has) {
		if point, err = j.pointWith(ctx, wanted, point); err != nil {
			return err
		}
		c.Shards = append(c.Shards, make([]Shard, max(slices.Max(wanted)+1-len(c.Shards), 0))...)
		c.Splits = point.Splits[:len(point.Splits)-(len(point.Shards)-len(c.Shards))]
		shards, inner := errgroup.WithContext(ctx)
		shards.SetLimit(j.Parallel)
		for _, id := range wanted {
			shards.Go(func() (err error) {
				c.Shards[id], err = j.followShard(inner, id, point)
				return err
			})
		}
		if err := shards.Wait(); err != nil {
			return err
		}
	}
	children := c.children()
	for id := c.firstShards(); id < len(c.Shards); id++ {
		if c.has(id) && !slices.Contains(children, id) {
			return fmt.Errorf("shard %d has series that its parent has too", id)
		}
	}
	return nil
}

func (c *Catalogue) children() (all []int) {
	for _, s := range c.Shards {
		all = append(all, s.children...)
	}
	return all
}

// pointWith returns the given point if it has some shards, and otherwise a later one that does.
func (j *Job) pointWith(ctx context.Context, shards []int, point api.BackupPoint) (api.BackupPoint, error) {
	var problem error
	for began := time.Now(); ; {
		present := shardsIn(point)
		i := slices.IndexFunc(shards, func(id int) bool { return !slices.Contains(present, id) })
		if i < 0 {
			return point, nil
		}
		if time.Since(began) > pointPatience {
			return point, errors.Join(fmt.Errorf("shard %d has split off, and the query node does not list it", shards[i]), problem)
		}
		if !sleep.For(ctx, 200*time.Millisecond) {
			return point, ctx.Err()
		}
		point, problem = j.pointAfter(ctx, point)
	}
}

// pointAfter returns a later point, or else the same one and why.
func (j *Job) pointAfter(ctx context.Context, point api.BackupPoint) (api.BackupPoint, error) {
	later, err := j.takePoint(ctx)
	if err == nil { // Another query node may have answered, with an older topology.
		err = layoutOf(len(later.Shards), later.Splits).CheckShardsAfter(layoutOf(len(point.Shards), point.Splits))
	}
	if err != nil {
		return point, err
	}
	return later, nil
}

// followShard is copyShard for a shard that may have moved since the point.
func (j *Job) followShard(ctx context.Context, id int, point api.BackupPoint) (Shard, error) {
	s, err := j.copyShard(ctx, id, point)
	if err == nil {
		return s, nil
	}
	if later, _ := j.pointAfter(ctx, point); later.Shards[id].Index > 0 && !slices.Equal(later.Shards[id].Stores, point.Shards[id].Stores) {
		return j.copyShard(ctx, id, later)
	}
	return s, err
}

// nearestTo returns the snapshot of a shard, or else of the shard that it has split off and inherited files from. The catalogue may be nil.
func (c *Catalogue) nearestTo(id int, point api.BackupPoint) Shard {
	if c.has(id) {
		return c.Shards[id]
	}
	if split := layoutOf(len(point.Shards), point.Splits).SplitOf(id); split != nil {
		return c.nearestTo(split.Parent, point)
	}
	return Shard{}
}

// recoverSplits takes the splits from the snapshots if the catalogue has none, as when the command of release 0.1.0 wrote it.
func (c *Catalogue) recoverSplits() error {
	if len(c.Splits) > 0 {
		return nil
	}
	made := map[int]topology.Split{}
	for id, s := range c.Shards {
		splits, err := replica.SplitsIn(s.Base)
		if err != nil {
			return fmt.Errorf("%w: shard %d: %w", errDamaged, id, err)
		}
		maps.Copy(made, splits)
	}
	for _, child := range slices.Sorted(maps.Keys(made)) {
		if !c.has(child) {
			return fmt.Errorf("%w: it lacks shard %d, which split off while an old `fanout backup` ran", errDamaged, child)
		}
		c.Splits = append(c.Splits, made[child])
	}
	return nil
}

// checkFits refuses a topology whose shards would own other series than those of the backup. It may have later splits.
func (c *Catalogue) checkFits(t *topology.Topology) error {
	err := t.CheckShardsAfter(c.layout())
	if err == nil || len(c.Splits) == 0 {
		return err
	}
	var splits []string
	for _, s := range c.Splits {
		splits = append(splits, fmt.Sprintf("{parent: %d, from: %d}", s.Parent, s.From))
	}
	return fmt.Errorf("the topology lacks the backup's splits: use that cluster's topology, or list %d shards and add the line\nsplits: [%s]", len(c.Shards), strings.Join(splits, ", "))
}
