package feed

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/cluster/summary/summarypb"
)

// A report names the version of each replica's summary, which covers its entries up to Progress.Applied. A query node fetches
// a version that it lacks, from one store. Until it has a summary that covers a pin, reads at that pin ask the shard.

// summaryGap spaces the fetches for one shard, whose keys may all be arriving just now.
const summaryGap = pollTime / 4

// noRoomPause is added to that after a summary has found no memory.
const noRoomPause = 10 * time.Second

// heldSummaries are one shard's.
type heldSummaries struct {
	all       []*summary.Summary // those that replicas have named, and the last to come
	fetching  bool
	fetchedAt time.Time
}

func (h *heldSummaries) get(version uint64) *summary.Summary {
	for _, s := range h.all {
		if s.Version == version {
			return s
		}
	}
	return nil
}

// fetchSummary gets a replica's summary in the background, unless the node has it. The caller holds mu.
func (w *Watcher) fetchSummary(s *store, r *Replica) {
	shard, held := r.Shard, &w.shards[r.Shard].summaries
	if r.Summary == 0 || held.fetching || held.get(r.Summary) != nil || monotonic.Since(held.fetchedAt) < summaryGap || w.ctx.Err() != nil {
		return
	}
	held.fetching = true
	peer := w.peers.Get(s.node.Name)
	w.polls.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, Lease)
		defer cancel()
		var fetched *summary.Summary
		reply, err := peer.Call(ctx, summary.Method, wire.Marshal(&summarypb.Request{Shard: uint32(shard)}))
		if err == nil {
			fetched, _ = summary.Decode(reply) // The next report has it tried again.
		}
		w.keepSummary(shard, fetched)
	})
}

// keepSummary ends a fetch, which has brought nil if it has failed.
func (w *Watcher) keepSummary(shard int, fetched *summary.Summary) {
	w.mu.Lock()
	defer w.mu.Unlock()
	held := &w.shards[shard].summaries
	held.fetching, held.fetchedAt = false, monotonic.Now()
	if fetched == nil || held.get(fetched.Version) != nil {
		return
	}
	holders := w.currentView().holdersOf(shard)
	held.all = slices.DeleteFunc(held.all, func(s *summary.Summary) bool {
		return !slices.ContainsFunc(holders, func(h Holder) bool { return h.summary == s })
	})
	if with := append(slices.Clip(held.all), fetched); w.summaryMemory.charge(shard, with) {
		held.all = with
		return
	}
	w.summaryMemory.charge(shard, held.all)
	held.fetchedAt = held.fetchedAt.Add(noRoomPause)
}

// summaryMemory accounts for the summaries that a node holds. The zero value has no limit.
type summaryMemory struct {
	share       *budget.Share
	held, limit int64
	byShard     map[int]int64
}

// ChargeSummaries gives summaries so many bytes of their own, and up to an eighth of a pool. Reads ask a shard whose summary finds no room.
func (w *Watcher) ChargeSummaries(pool *budget.Pool, own int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if pool != nil {
		w.summaryMemory = summaryMemory{share: pool.Share(own), limit: own + pool.Size()/8, byShard: map[int]int64{}}
	}
}

// charge reports whether there is room for all of a shard's summaries. If not, the earlier charge stays.
func (m *summaryMemory) charge(shard int, all []*summary.Summary) bool {
	if m.share == nil {
		return true
	}
	more := -m.byShard[shard]
	for _, s := range all {
		more += s.Bytes()
	}
	if more <= 0 {
		m.share.Release(-more)
	} else if m.held+more > m.limit || !m.share.Reserve(more) {
		return false
	}
	m.held += more
	m.byShard[shard] += more
	return true
}

func (m *summaryMemory) close() {
	m.share.Release(m.held)
	*m = summaryMemory{}
}

// summaryAt returns a summary of a shard's state at some pin, or nil.
func summaryAt(holders []Holder, pin ShardPin) *summary.Summary {
	for i := range holders {
		if h := &holders[i]; h.Serving && h.Applied >= pin.Least && h.summary.VersionAt(pin.Index) != 0 {
			return h.summary
		}
	}
	return nil
}

// summarize gives a pin the summaries that a view has for it.
func (v *View) summarize(p *Pin, last *summary.Directory) {
	all := make([]*summary.Summary, len(p.Shards))
	for shard, holders := range v.All() {
		all[shard] = summaryAt(holders, p.Shards[shard])
	}
	p.Summaries = summary.NewDirectory(p.Layout, all, last)
}

// Summaries is for a pin that has not come from a view. It returns those that the node has of some versions, which are by shard.
func (w *Watcher) Summaries(layout *topology.Layout, versions []uint64) *summary.Directory {
	all := make([]*summary.Summary, layout.Span())
	w.lockForRead()
	defer w.mu.Unlock()
	for shard := range min(len(all), len(versions), len(w.shards)) {
		all[shard] = w.shards[shard].summaries.get(versions[shard])
	}
	return summary.NewDirectory(layout, all, w.directory)
}
