package ingest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Under cluster version 3 the shards take no exemplars, so each query node holds those that it was sent, as release 0.3.0 does.
// Once the version has risen it writes them to their shards, and removes its folder.
//
// Each is held with the serial that a new series would have got when it came. If its series is gone, or has that serial or
// a later one, it has been deleted since. So a node need not be told what was deleted while it was away.

const (
	settleEvery, leastSavePause = time.Second, 5 * time.Second
	// mostRoomMade is for about 400,000 exemplars in each shard. More would make its checkpoints slow without an operator's word.
	mostRoomMade             = 64 << 20
	sweptAtOnce, movedAtOnce = 4096, 1000
)

// HeldExemplarsConfig says where a query node saves the exemplars of cluster version 3, if anywhere, and how many it holds.
type HeldExemplarsConfig struct {
	Dir   string
	Bytes int64
	// Watcher and QueryNodes, unless nil, let it raise the cluster's setting, so that the shards have room for those that it holds.
	Watcher    *feed.Watcher
	QueryNodes func() int
}

type heldExemplars struct {
	HeldExemplarsConfig
	router *Router
	ring   exemplars.Ring

	adding  sync.Mutex
	unsaved bool         // adding guards it
	doubted atomic.Bool  // a sweep is due, though no deletion is new
	latest  atomic.Int64 // the last deletion for which a sweep has begun

	turn     chan struct{} // is full while they are swept, saved or moved, and guards the rest
	swept    map[int]int64 // by shard, the deletion that they have been checked against
	hasFiles bool
	nextSave time.Time
}

func holdExemplars(r *Router, config HeldExemplarsConfig) *heldExemplars {
	h := &heldExemplars{HeldExemplarsConfig: config, router: r, turn: make(chan struct{}, 1)}
	if config.Dir == "" {
		return h
	}
	var err error
	if h.hasFiles, err = exemplars.ReadFolder(config.Dir, func(item exemplars.Item) { h.ring.Add(item, config.Bytes) }); err != nil {
		r.logger.Warn("some saved exemplars cannot be read", "err", err)
	}
	go func() {
		for sleep.For(r.ctx, settleEvery) {
			_ = h.settle(r.ctx) // A read or a purge reports it.
		}
	}()
	return h
}

// keep takes the exemplars of a finished request's series whose samples are all stored.
func (h *heldExemplars) keep(r *request) {
	if !r.exemplars.forNode || len(r.exemplars.list) == 0 {
		return
	}
	h.adding.Lock()
	defer h.adding.Unlock()
	h.unsaved = true
	for i := range r.parts {
		p := &r.parts[i]
		for _, n := range p.exemplars {
			e := r.exemplars.list[n]
			series := &r.series[e.series]
			if _, leftOut := r.exemplars.leftOut[r.sentAs(series)]; !leftOut && !isTooNew(e.T) {
				h.ring.Add(exemplars.Item{Series: r.at(series.key), Serial: uint32(p.receipt.NextSerial), Exemplar: e.Exemplar}, h.Bytes)
			}
		}
		if len(p.exemplars) > 0 && p.receipt.Stamp <= h.latest.Load() {
			h.doubted.Store(true)
		}
	}
}

// takeUnsaved reports whether exemplars have been added since the last call.
func (h *heldExemplars) takeUnsaved() bool {
	h.adding.Lock()
	defer h.adding.Unlock()
	unsaved := h.unsaved
	h.unsaved = false
	return unsaved
}

func (h *heldExemplars) close() {
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	if h.takeUnsaved() {
		_ = h.save()
	}
}

// DoubtExemplars has those that this node holds checked again. A deletion that finds no stored series leaves no stamp.
func (r *Router) DoubtExemplars() { r.held.doubted.Store(true) }

// HeldExemplars answers a query from those that this node holds.
func (r *Router) HeldExemplars(ctx context.Context, q exemplars.Query, account *budget.Account) (exemplars.Found, error) {
	if err := r.SettleExemplars(ctx); err != nil {
		return exemplars.Found{}, err
	}
	return r.held.ring.Find(q, exemplars.MostFoundBytes, account)
}

// SettleExemplars returns once this node has no exemplar of a series that it has heard to be deleted or, from cluster version 4, none at all.
func (r *Router) SettleExemplars(ctx context.Context) error { return r.held.settle(ctx) }

func (h *heldExemplars) settle(ctx context.Context) error {
	r := h.router
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return fmt.Errorf("they are being checked against a deletion: %w", ctx.Err())
	}
	if h.ring.Bytes() == 0 && !h.hasFiles || r.ctx.Err() != nil {
		return r.ctx.Err()
	}
	began := r.pulse.beat()
	swept, err := h.sweep(ctx)
	switch {
	case err != nil:
	case r.version() >= version.V4:
		err = h.moveToShards(ctx, began)
	case swept || time.Now().After(h.nextSave) && h.takeUnsaved(): // The files may have what the ring has evicted.
		err = h.save()
	}
	if err != nil {
		h.swept = nil
	}
	return err
}

// save fails only if older files are left.
func (h *heldExemplars) save() error {
	if h.Dir == "" {
		return nil
	}
	began := time.Now()
	unwritten, err := exemplars.WriteFolder(h.Dir, &h.ring)
	if unwritten != nil {
		h.router.complain.Do(func() { h.router.logger.Warn("a restart may lose exemplars", "err", unwritten) })
	}
	h.hasFiles = h.ring.Bytes() > 0 || err != nil
	h.nextSave = time.Now().Add(max(leastSavePause, 20*time.Since(began)))
	return err
}

// sweep drops the exemplars of deleted series, unless it has done so for all deletions that the node has heard of.
func (h *heldExemplars) sweep(ctx context.Context) (swept bool, _ error) {
	leaders := h.router.leaders
	layout, due := leaders.Splits.Layout(), map[int]int64{}
	for shard := range layout.All() {
		at, _, err := leaders.Histories.LastDeletion(ctx, shard, math.MinInt64)
		if err != nil {
			return false, err
		}
		due[shard] = at
		h.latest.Store(max(h.latest.Load(), at))
	}
	if !h.doubted.Swap(false) && maps.Equal(due, h.swept) {
		return false, nil
	}
	created, byShard := map[samples.Digest]write.Serial{}, map[int][]samples.Digest{}
	for item := range h.ring.All() {
		digest := samples.DigestOf(item.Series)
		if _, listed := created[digest]; !listed {
			shard := layout.Owner(topology.HashOfPairs(samples.KeyPairs(item.Series)))
			created[digest], byShard[shard] = 0, append(byShard[shard], digest)
		}
	}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(leader.CallsAtOnce)
	for shard, all := range byShard {
		for some := range slices.Chunk(all, sweptAtOnce) {
			calls.Go(func() error {
				serials, err := h.serialsOf(ctx, deletion.Census{Shard: shard, Hashes: layout.Range(shard), DeletedAt: due[shard], Series: some})
				mu.Lock()
				defer mu.Unlock()
				for i, serial := range serials {
					created[some[i]] = serial
				}
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return false, err
	}
	h.ring.Drop(func(item exemplars.Item) bool {
		return write.Serial(item.Serial) <= created[samples.DigestOf(item.Series)]
	})
	h.swept = due
	return true, nil
}

// serialsOf asks one replica after another, until one has the deletion that the census names.
func (h *heldExemplars) serialsOf(ctx context.Context, census deletion.Census) (serials []write.Serial, err error) {
	leaders := h.router.leaders
	holders := slices.DeleteFunc(slices.Clone(leaders.Holders(census.Shard)), func(name string) bool { return leaders.Histories.Doubts(census.Shard, name) })
	slices.SortStableFunc(holders, func(a, b string) int {
		return int(leaders.Peers.Apart(a).Health()) - int(leaders.Peers.Apart(b).Health())
	})
	err = fmt.Errorf("no replica of shard %d is in reach", census.Shard)
	for _, name := range holders {
		asking, cancel := context.WithTimeout(ctx, leader.RollCallTimeout)
		serials, err = deletion.Serials(asking, leaders.Peers.Apart(name), census)
		cancel()
		if err == nil {
			break
		}
	}
	return serials, err
}

// fullestShare estimates the largest part of the ring that belongs to one shard. A target's buckets share a shard, so that can be all of it.
func (h *heldExemplars) fullestShare() float64 {
	const itemBytes = 48 // beside its labels
	layout, weights, seen := h.router.leaders.Splits.Layout(), map[int]int{}, map[samples.Digest]int{}
	total, most := 1, 0
	for item := range h.ring.All() {
		digest, weight := samples.DigestOf(item.Series), itemBytes+int(item.Labels.ByteSize())
		shard, known := seen[digest]
		if !known {
			shard = layout.Owner(topology.HashOfPairs(samples.KeyPairs(item.Series)))
			seen[digest], weight = shard, weight+itemBytes+len(item.Series)
		}
		weights[shard] += weight
		total, most = total+weight, max(most, weights[shard])
	}
	return float64(most) / float64(total)
}

// makeRoom takes every query node to hold as many as this one.
func (h *heldExemplars) makeRoom(ctx context.Context) error {
	if h.Watcher == nil {
		return nil
	}
	const slack, mebibyte = 1.25, 1 << 20
	share := slack * float64(h.ring.Bytes()) * float64(h.QueryNodes()) * h.fullestShare()
	need, room := int64(math.Ceil(share/mebibyte))*mebibyte, max(h.Watcher.Settings().ExemplarMemory, settings.DefaultExemplarMemory)
	if need > max(room, mostRoomMade) {
		h.router.logger.Warn("a shard may lack the room for all of this node's exemplars, and then keeps the newest", "need", need, "room", max(room, mostRoomMade))
	}
	if need = min(need, mostRoomMade); need <= room {
		return nil
	}
	h.router.logger.Info("raising --exemplar-memory, so that the shards can take this node's exemplars", "bytes", need)
	return h.router.admin.RaiseExemplarMemory(ctx, h.Watcher, need)
}

// moveToShards writes the exemplars as if they had been sent when their sweep began, so that they undo no deletion since.
// After an error all are written again, which a shard knows for the same.
func (h *heldExemplars) moveToShards(ctx context.Context, began time.Time) error {
	if err := h.makeRoom(ctx); err != nil {
		return err
	}
	h.takeUnsaved()
	var some []exemplars.Item
	for item := range h.ring.All() {
		if some = append(some, item); len(some) == movedAtOnce {
			if err := h.write(ctx, some, began); err != nil {
				return err
			}
			some = some[:0]
		}
	}
	if err := h.write(ctx, some, began); err != nil {
		return err
	}
	h.adding.Lock()
	defer h.adding.Unlock()
	if h.unsaved {
		return errors.New("a request from before the upgrade has added more")
	}
	h.ring.Clear()
	return h.save()
}

func (h *heldExemplars) write(ctx context.Context, items []exemplars.Item, began time.Time) error {
	account := h.router.pool.Open().Until(ctx)
	defer account.Close()
	r := newRequest(h.router.leaders.Splits.Layout(), account)
	defer r.release()
	r.sent.arrived = began
	for _, item := range items {
		if err := r.StartSeries(&decode.Series{Key: item.Series, Hash: topology.HashOfPairs(samples.KeyPairs(item.Series))}); err != nil {
			return err
		}
		r.AddExemplar(item.Exemplar)
	}
	if len(r.exemplars.list) < len(items) {
		return errFull
	}
	return h.router.commit(r, writeTimeout)
}
