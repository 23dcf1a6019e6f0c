package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard that is catching up gives its doubles to the shard that has their kin, since that one may be in use. It drops
// them only once all of that shard's replicas have the samples, and only if it has itself been given nothing since it read
// them. So two shards that give to each other lose nothing. To spare them that, the one with the lower number waits.

const (
	// suspectsAtOnce bounds the memory of a comparison, and its messages.
	suspectsAtOnce = 1 << 15
	handoverBytes  = 1 << 20
)

// A family stands for some kin.
type family struct {
	key  placement.ID
	hash topology.Hash
}

// A suspect is a family of the shard's that has other candidates.
type suspect struct {
	family
	job string // empty for a grave
}

// mergeDoubles returns once no other shard has kin of this one's series and graves.
func (c *catcher) mergeDoubles(ctx context.Context) error {
	m := c.machine
	m.fence.mu.RLock()
	rows, graves, epoch := maps.Clone(m.fence.rows), maps.Clone(m.fence.graves), m.fence.epoch
	m.fence.mu.RUnlock()
	maps.DeleteFunc(rows, func(_ placement.ID, row *placement.Row) bool { return row.Generations() < 2 })

	var mu sync.Mutex
	homes := map[family]int{}
	compare := func(suspects []suspect) error {
		return c.compare(ctx, epoch, rows, suspects, func(f family, shard int) {
			mu.Lock()
			defer mu.Unlock()
			homes[f] = shard
		})
	}
	for from, more := samples.ID(0), len(rows) > 0; more; {
		suspects, next, err := m.suspectsFrom(from, rows)
		if err != nil {
			return err
		}
		if err := compare(suspects); err != nil {
			return err
		}
		from, more = next, next > 0
	}
	var buried []suspect
	for key := range rows {
		for _, g := range graves[key] {
			for _, hash := range g.hashes {
				buried = append(buried, suspect{family: family{key, hash}})
			}
		}
	}
	for some := range slices.Chunk(buried, suspectsAtOnce) {
		if err := compare(some); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(homes)), suspectsAtOnce) {
		if err := c.handOver(ctx, some, homes); err != nil {
			return err
		}
	}
	return nil
}

// suspectsFrom returns some of the series from an id on whose keys have one of some rows. next is where to go on, or 0.
func (m *Machine) suspectsFrom(from samples.ID, rows map[placement.ID]*placement.Row) (suspects []suspect, next samples.ID, err error) {
	view, err := m.wholeView()
	if err != nil {
		return nil, 0, err
	}
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	keyOf, seen, jobs := view.PlacementKeys(), map[family]bool{}, map[placement.ID]string{}
	for id, hash := range view.Hashes(from) {
		if len(suspects) == suspectsAtOnce {
			return suspects, id, view.Verify()
		}
		key := keyOf(id)
		if f := (family{key.ID(), hash}); rows[f.key] != nil && !seen[f] {
			if jobs[f.key] == "" {
				jobs[f.key] = strings.Clone(key.Job)
			}
			suspects, seen[f] = append(suspects, suspect{f, jobs[f.key]}), true
		}
	}
	return suspects, 0, view.Verify()
}

// compare asks the other candidates of some suspects, and calls found for each that is to go to one of them.
func (c *catcher) compare(ctx context.Context, epoch uint64, rows map[placement.ID]*placement.Row, suspects []suspect, found func(f family, shard int)) error {
	for {
		layout, asked := c.layout, map[int][]suspect{}
		for _, s := range suspects {
			for _, w := range rows[s.key].Windows {
				if place := w.Place(s.hash); !c.began.owned.Range.Has(place) {
					if list := asked[layout.Owner(place)]; len(list) == 0 || list[len(list)-1] != s {
						asked[layout.Owner(place)] = append(list, s)
					}
				}
			}
		}
		var calls errgroup.Group
		calls.SetLimit(callsAtOnce)
		for shard, own := range asked {
			calls.Go(func() error { return c.compareWith(ctx, epoch, shard, layout.Range(shard), own, found) })
		}
		if err := calls.Wait(); !errors.Is(err, errSplit) || c.layout == layout {
			return err
		}
	}
}

var errSplit = errors.New("another shard has split")

func (c *catcher) compareWith(ctx context.Context, epoch uint64, shard int, hashes topology.Range, suspects []suspect, found func(f family, shard int)) error {
	slices.SortFunc(suspects, func(a, b suspect) int { return a.key.Compare(b.key) })
	var keys []*write.Sought
	for i, s := range suspects {
		if i == 0 || s.key != suspects[i-1].key {
			keys = append(keys, &write.Sought{Row: &placementpb.Row{Id: s.key.Proto()}, Job: []byte(s.job)})
		}
		keys[len(keys)-1].Hashes = append(keys[len(keys)-1].Hashes, uint64(s.hash))
	}
	answer, err := c.call(ctx, shard, &shardpb.Call{Hashes: rangeProto(hashes), Epoch: epoch, Question: &shardpb.Call_Compare{Compare: &shardpb.Compare{Keys: keys}}})
	switch stage := Stage(answer.GetStage()); {
	case err != nil:
		return err
	case answer.Moved:
		return errSplit
	case len(answer.Present) != len(suspects):
		return fmt.Errorf("shard %d has answered for %d of %d series", shard, len(answer.Present), len(suspects))
	case slices.Contains(answer.Present, true) && (stage == Behind || stage == Unchecked && shard > c.ID):
		return fmt.Errorf("shard %d has some of the same series, and has yet to catch up too", shard)
	}
	for i, present := range answer.Present {
		if present {
			found(suspects[i].family, shard)
		}
	}
	return nil
}

const whyBucketFails = "it has gone back to an earlier state, and must hand some series to other shards, but cannot read their cold days from the bucket: its log says why"

// handOver gives the series of some families to their homes, and then drops them and their graves.
func (c *catcher) handOver(ctx context.Context, families []family, homes map[family]int) error {
	yield, leaving := new(shardpb.Yield), map[family]bool{}
	for _, f := range families {
		leaving[f] = true
		yield.Graves = append(yield.Graves, &shardpb.Grave{Key: f.key.Proto(), Hashes: []uint64{uint64(f.hash)}})
	}
	readAt, contents, lastEntries := c.machine.shown.Load().index, c.machine.db.Contents(), map[int]uint64{}
	send := func(shard int, records []byte) error {
		answer, err := c.call(ctx, shard, &shardpb.Call{Hashes: rangeProto(c.layout.Range(shard)), Question: &shardpb.Call_Handover{Handover: &shardpb.Handover{Records: records}}})
		switch {
		case err != nil:
			return err
		case answer.Moved:
			return errSplit
		case Stage(answer.Stage) == Settled: // Any other serves only after a later entry.
			lastEntries[shard] = answer.Index
		}
		return nil
	}
	var series *shardpb.Deletion
	var readErr error
	err := c.machine.config.Cache.Read(ctx, func() error {
		series, readErr = c.machine.readFamilies(leaving, homes, send)
		return readErr
	})
	_, lacksPieces := errors.AsType[*mapped.Missing](readErr)
	c.machine.bucketFails.Store(lacksPieces)
	if err != nil {
		return err
	}
	for shard, index := range lastEntries {
		if err := c.AwaitApplied(ctx, shard, index); err != nil {
			return fmt.Errorf("all replicas of shard %d must have the series that it is handed: %w", shard, err)
		}
	}
	if yield.Series = series; c.machine.db.Contents() != contents { // The entry's numbering may not be that of its ids.
		return errReplaced
	}
	c.handedOver += setOf(series, c.machine.shownIDs.Load().next).Len()
	return c.step(ctx, &shardpb.Step{ReadAt: readAt, Yield: yield})
}

// readFamilies sends all samples of some families, hidden ones too, in batches for their homes. It returns their series.
func (m *Machine) readFamilies(families map[family]bool, homes map[family]int, send func(shard int, records []byte) error) (_ *shardpb.Deletion, err error) {
	view, err := m.wholeView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	view.HideBefore(math.MinInt64)
	keyOf, byHome := view.PlacementKeys(), map[int][]samples.ID{}
	for id, hash := range view.Hashes(0) {
		if f := (family{keyOf(id).ID(), hash}); families[f] {
			byHome[homes[f]] = append(byHome[homes[f]], id)
		}
	}
	for shard, ids := range byHome {
		if err := sendSeries(view, ids, func(records []byte) error { return errors.Join(view.Verify(), send(shard, records)) }); err != nil {
			return nil, err
		}
	}
	all := index.NewSet(view.Generation().Next, func(yield func(samples.ID, uint64) bool) {
		for _, id := range slices.Concat(slices.Collect(maps.Values(byHome))...) {
			if !yield(id-id%index.WordIDs, 1<<(id%index.WordIDs)) {
				return
			}
		}
	})
	_, series := covered(view, all, math.MinInt64, math.MaxInt64)
	return series, view.Verify()
}

func sendSeries(view *samples.View, ids []samples.ID, send func(records []byte) error) (err error) {
	var batch write.RecordWriter
	var it chunkenc.Iterator
	for _, id := range ids {
		key := view.AppendKey(nil, id)
		labels := key
		it = view.Series(id, math.MinInt64, math.MaxInt64).Iterator(it)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			r := write.Record{Labels: labels}
			if kind == chunkenc.ValFloat {
				r.T, r.F = it.At()
			} else {
				message := prompb.FromFloatHistogram(it.AtFloatHistogram(nil))
				r.T = message.Timestamp
				if r.Histogram, err = message.Marshal(); err != nil {
					return err
				}
			}
			batch.Write(&r)
			labels = nil
			if len(batch.B) >= handoverBytes {
				if err := send(batch.B); err != nil {
					return err
				}
				batch, labels = write.RecordWriter{}, key
			}
		}
		if err := it.Err(); err != nil {
			return err
		}
	}
	if len(batch.B) == 0 {
		return nil
	}
	return send(batch.B)
}

// takeOver backfills another shard's series beside their kin, whatever the limits are. It returns the index of the entry.
// Only a sample that has expired is left out, or one of a time at which the series has another value here.
func (r *Replica) takeOver(ctx context.Context, hashes topology.Range, records []byte) (uint64, error) {
	m := r.machine
	if m.shown.Load().stage == Behind {
		return 0, failure.New(failure.Unavailable, "shard %d: %w", r.ID, errCatchingUp)
	}
	origin := write.Origin{Backfill: true, After: m.shown.Load().stamp, Range: hashes}
	entry, unknown, err := m.prepare(records, origin)
	if err != nil || len(unknown) > 0 {
		return 0, errors.Join(err, errors.New("the records cannot be taken"))
	}
	if entry, _, err = m.screen(entry, true); err != nil {
		return 0, err
	}
	result, err := r.propose(ctx, entry)
	if len(result.unread) > 0 {
		result, err = r.decideUnread(ctx, origin, result)
	}
	isLost := func(r write.Refusal) bool { return r.Reason != write.Expired && r.Reason != write.Conflict }
	if receipt := result.receipt; err == nil && (receipt.Moved || receipt.Again || slices.ContainsFunc(receipt.Refusals, isLost)) {
		err = failure.New(failure.Unavailable, "shard %d has changed since it was asked for kin", r.ID)
	}
	return result.receipt.Index, err
}
