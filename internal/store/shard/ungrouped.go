package shard

import (
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const pageWords, pageIDs = 64, 64 * 64

// ungrouped has the series whose latest sample came from no HA sender, such as the results of the cluster's own rules.
// They may have all the labels of an HA sender's target, and a sweep must spare them. No entry's outcome depends on it.
type ungrouped struct {
	mu    sync.RWMutex // Only the goroutine that applies the log changes the map, so that one reads it without the lock.
	pages map[samples.ID]*idPage
}

type idPage struct {
	newest int64 // of the samples that have set a bit
	words  [pageWords]atomic.Uint64
}

// note takes in a sample that has been stored.
func (u *ungrouped) note(id samples.ID, t int64, fromGroup bool) {
	page := u.pages[id/pageIDs]
	if page == nil {
		if fromGroup {
			return
		}
		page = &idPage{newest: t}
		u.mu.Lock()
		u.pages[id/pageIDs] = page
		u.mu.Unlock()
	}
	word, bit := &page.words[id%pageIDs/64], uint64(1)<<(id%64)
	if old := word.Load(); (old&bit != 0) == fromGroup {
		word.Store(old ^ bit)
	}
	if !fromGroup {
		page.newest = max(page.newest, t)
	}
}

func (u *ungrouped) has(id samples.ID) bool {
	u.mu.RLock()
	defer u.mu.RUnlock()
	page := u.pages[id/pageIDs]
	return page != nil && page.words[id%pageIDs/64].Load()&(1<<(id%64)) != 0
}

// forget drops the pages whose series no longer show at any time at which a marker can be written.
func (u *ungrouped) forget(seal int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.pages, func(_ samples.ID, page *idPage) bool { return page.newest+ha.Lookback < seal })
}

// saveUngrouped returns what a checkpoint keeps of the set. One of cluster version 2 has no place for it.
func (m *Machine) saveUngrouped() []*shardpb.IdPage {
	m.ungrouped.forget(m.seal.through)
	if m.reached < version.V3 {
		return nil
	}
	return m.ungrouped.proto()
}

func (u *ungrouped) proto() (saved []*shardpb.IdPage) {
	for _, number := range slices.Sorted(maps.Keys(u.pages)) {
		page := u.pages[number]
		words := make([]uint64, pageWords)
		for i := range words {
			words[i] = page.words[i].Load()
		}
		saved = append(saved, &shardpb.IdPage{Number: uint32(number), Newest: page.newest, Words: words})
	}
	return saved
}

func (u *ungrouped) set(saved []*shardpb.IdPage) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.pages = map[samples.ID]*idPage{}
	for _, p := range saved {
		page := &idPage{newest: p.Newest}
		for i := range min(len(p.Words), pageWords) {
			page.words[i].Store(p.Words[i])
		}
		u.pages[samples.ID(p.Number)] = page
	}
}

// CountPairs adds this replica's series to its store's. Those count that were being written when the shard last took samples.
func (r *Replica) CountPairs(p *upgrade.Pairs) (err error) {
	m := r.machine
	view := m.db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	stamp, newest := m.shown.Load().stamp, int64(math.MinInt64+ha.Lookback)
	var stored, paired int64
	for id := range view.Generation().Next {
		if _, last, exists := view.Span(id); exists {
			stored, newest = stored+1, max(newest, min(last, stamp))
		}
	}
	for id := range view.Generation().Next {
		if _, last, exists := view.Span(id); exists && last >= newest-ha.Lookback {
			if p.Series++; !m.ungrouped.has(id) {
				paired++
			}
		}
	}
	// Each series gets two copies, and stays itself until retention ends.
	p.Paired, p.IndexFull = p.Paired+paired, p.IndexFull || stored+2*paired > m.storedRoom()
	p.HasGroups = p.HasGroups || m.book.Bytes() > 0
	return nil
}
