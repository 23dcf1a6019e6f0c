package server

import (
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const pageWords, pageIDs = 64, 64 * 64

// Ungrouped has the series whose latest sample came from no HA sender, such as the results of the cluster's own rules.
// They may have all the labels of an HA sender's target, and a sweep must spare them. No entry's outcome depends on it.
type Ungrouped struct {
	mu    sync.RWMutex // Only the goroutine that applies the log changes the map, so that one reads it without the lock.
	pages map[samples.ID]*idPage
}

type idPage struct {
	newest int64 // of the samples that have set a bit
	words  [pageWords]atomic.Uint64
}

// Note takes in the samples that some series have got at one time.
func (u *Ungrouped) Note(ids []samples.ID, t int64, fromGroup bool) {
	var page *idPage
	for i, id := range ids {
		if i == 0 || id/pageIDs != ids[i-1]/pageIDs {
			page = u.pageFor(id, t, fromGroup)
		}
		if page == nil {
			continue
		}
		word, bit := &page.words[id%pageIDs/64], uint64(1)<<(id%64)
		if old := word.Load(); (old&bit != 0) == fromGroup {
			word.Store(old ^ bit)
		}
	}
}

// pageFor returns nil if a sample from a group has no bit to clear.
func (u *Ungrouped) pageFor(id samples.ID, t int64, fromGroup bool) *idPage {
	page := u.pages[id/pageIDs]
	if fromGroup {
		return page
	}
	if page == nil {
		page = &idPage{newest: t}
		u.mu.Lock()
		u.pages[id/pageIDs] = page
		u.mu.Unlock()
	}
	page.newest = max(page.newest, t)
	return page
}

func (u *Ungrouped) has(id samples.ID) bool {
	u.mu.RLock()
	defer u.mu.RUnlock()
	page := u.pages[id/pageIDs]
	return page != nil && page.words[id%pageIDs/64].Load()&(1<<(id%64)) != 0
}

// forget drops the pages whose series no longer show at any time at which a marker can be written.
func (u *Ungrouped) forget(seal int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.pages, func(_ samples.ID, page *idPage) bool { return page.newest+ha.Lookback < seal })
}

// Save returns what a checkpoint keeps of the set.
func (u *Ungrouped) Save(seal int64) (saved []*ha.IdPage) {
	u.forget(seal)
	for _, number := range slices.Sorted(maps.Keys(u.pages)) {
		page := u.pages[number]
		words := make([]uint64, pageWords)
		for i := range words {
			words[i] = page.words[i].Load()
		}
		saved = append(saved, &ha.IdPage{Number: uint32(number), Newest: page.newest, Words: words})
	}
	return saved
}

// Load is the inverse of Save.
func (u *Ungrouped) Load(saved []*ha.IdPage) {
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
// stamp is that of its last entry, and storedRoom how many series it has the memory to store.
func (r Server) CountPairs(p *upgrade.Pairs, stamp, storedRoom int64) (err error) {
	view := r.Samples().View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	newest := int64(math.MinInt64 + ha.Lookback)
	var stored, paired int64
	for id := range view.Generation().Next {
		if _, last, exists := view.Span(id); exists {
			stored, newest = stored+1, max(newest, min(last, stamp))
		}
	}
	for id := range view.Generation().Next {
		if _, last, exists := view.Span(id); exists && last >= newest-ha.Lookback {
			if p.Series++; !r.Ungrouped.has(id) {
				paired++
			}
		}
	}
	// Each series gets two copies, and stays itself until retention ends.
	p.Paired, p.IndexFull = p.Paired+paired, p.IndexFull || stored+2*paired > storedRoom
	p.HasGroups = p.HasGroups || r.Book.Bytes() > 0
	return nil
}
