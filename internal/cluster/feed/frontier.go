package feed

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// An End is how far a shard's log had got.
type End struct {
	Shard int
	Era
}

// Ends may have a shard more than once.
type Ends []End

func (ends Ends) Encode(e *wire.Encoder) {
	e.Count(len(ends))
	for _, end := range ends {
		e.Int(end.Shard)
		end.Era.Encode(e)
	}
}

// DecodeEnds reads what Encode wrote.
func DecodeEnds(d *wire.Decoder) (ends Ends) {
	for range d.CountUpTo(topology.MaxShards * MostEras) {
		ends = append(ends, End{d.Int(), DecodeEra(d)})
	}
	return ends
}

// ReachedBy reports whether the shards' logs have all entries up to the ends.
func (ends Ends) ReachedBy(logs []Timeline) bool {
	return !slices.ContainsFunc(ends, func(end End) bool {
		return end.Shard < 0 || end.Shard >= len(logs) || !logs[end.Shard].Reaches(end.Era)
	})
}

// A Frontier is how far a query node has seen into each shard's log, in one generation. Its reads run ahead
// of the feed, so its cache may have writes that it has not heard of. It is safe for concurrent use.
type Frontier struct {
	mu    sync.Mutex
	heard []Timeline
	ahead [][]readEnd // by shard: one for each era that was read further than it was heard

	now     bookmark
	movedAt []uint64            // by shard: now.moves when it last moved
	told    map[string]bookmark // by query node: how much of that node's frontier this one has
}

// A bookmark is a moment in the life of one Frontier.
type bookmark struct{ frontier, moves uint64 }

func (b bookmark) encode(e *wire.Encoder) {
	e.Uint64(b.frontier)
	e.Uvarint(b.moves)
}

func decodeBookmark(d *wire.Decoder) bookmark { return bookmark{d.Uint64(), d.Uvarint()} }

// moved is for a caller that holds mu.
func (f *Frontier) moved(shard int) {
	f.now.moves++
	f.movedAt[shard] = f.now.moves
}

type readEnd struct {
	Era
	at time.Time // it was committed by then
}

// NewFrontier begins with the timelines that have been heard.
func NewFrontier(heard []Timeline) *Frontier {
	return &Frontier{
		heard: slices.Clone(heard), ahead: make([][]readEnd, len(heard)),
		now: bookmark{frontier: rand.Uint64() | 1}, movedAt: make([]uint64, len(heard)), told: map[string]bookmark{},
	}
}

func (f *Frontier) makeRoom(shard int) {
	for len(f.heard) <= shard {
		f.heard, f.ahead, f.movedAt = append(f.heard, nil), append(f.ahead, nil), append(f.movedAt, 0)
	}
}

// inherit begins a child's log with what has been heard of its parent's.
func (f *Frontier) inherit(b topology.Birth) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.makeRoom(b.Child)
	f.heard[b.Child] = f.heard[b.Parent]
	f.moved(b.Child)
}

// Add takes note of how far a value has read. Call it before the value can be cached.
func (f *Frontier) Add(ends Ends) {
	if len(ends) == 0 {
		return
	}
	now := monotonic.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, end := range ends {
		if end.Shard < 0 || end.Shard >= topology.MaxShards {
			continue
		}
		f.makeRoom(end.Shard) // Another query node may have heard of a split first.
		if f.heard[end.Shard].Reaches(end.Era) {
			continue
		}
		ahead := f.ahead[end.Shard]
		switch i := slices.IndexFunc(ahead, func(r readEnd) bool { return r.ID == end.ID }); {
		case i < 0:
			f.ahead[end.Shard] = append(ahead, readEnd{end.Era, now})
		case end.Entries > ahead[i].Entries:
			ahead[i] = readEnd{end.Era, now}
		default:
			continue
		}
		f.moved(end.Shard)
	}
}

// Ends returns what the logs must reach, if they have all that has been heard of or read.
func (f *Frontier) Ends() Ends {
	ends, _ := f.since(bookmark{})
	return ends
}

// since is Ends for those shards that have moved after a bookmark. It also returns the next.
func (f *Frontier) since(last bookmark) (ends Ends, next bookmark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for shard, at := range f.movedAt {
		if at <= last.moves && last.frontier == f.now.frontier {
			continue
		}
		if l := f.heard[shard]; len(l) > 0 {
			ends = append(ends, End{shard, l.End()})
		}
		for _, r := range f.ahead[shard] {
			ends = append(ends, End{shard, r.Era})
		}
	}
	return ends, f.now
}

// A value that another query node has computed comes with that node's frontier. Most of that has come before, and is left out.

// Ask adds to a request how much this frontier has of another query node's.
func (f *Frontier) Ask(e *wire.Encoder, node string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.told[node].encode(e)
}

// A FrontierRequest is what Ask has written.
type FrontierRequest struct{ last bookmark }

// DecodeFrontierRequest reads it.
func DecodeFrontierRequest(d *wire.Decoder) FrontierRequest {
	return FrontierRequest{decodeBookmark(d)}
}

// Tell adds to the reply what the node that has asked may lack.
func (f *Frontier) Tell(e *wire.Encoder, r FrontierRequest) {
	ends, next := f.since(r.last)
	ends.Encode(e)
	next.encode(e)
}

// Hear is Add for what Tell has written. It must be called on the frontier that has asked.
func (f *Frontier) Hear(d *wire.Decoder, node string) {
	ends, next := DecodeEnds(d), decodeBookmark(d)
	if f.Add(ends); d.Err() != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := f.told[node]; last.frontier != next.frontier || last.moves < next.moves {
		f.told[node] = next
	}
}

// readIn returns how far an era of a shard has been read, if that is further than it has been heard.
func (f *Frontier) readIn(shard int, era uint64) Era {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.makeRoom(shard)
	for _, r := range f.ahead[shard] {
		if r.ID == era {
			return r.Era
		}
	}
	return Era{}
}

// hear takes in a shard's timeline, whose last entry was proposed at some time or later. It reports whether the log has
// gone on without an entry that was read: it has closed that entry's era too soon, or lacks it though it is surely past it.
func (f *Frontier) hear(shard int, l Timeline, proposed time.Time) (lost bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l.End() != f.heard[shard].End() {
		f.moved(shard)
	}
	f.heard[shard] = l
	f.ahead[shard] = slices.DeleteFunc(f.ahead[shard], func(r readEnd) bool { return l.Reaches(r.Era) })
	return slices.ContainsFunc(f.ahead[shard], func(r readEnd) bool {
		return r.ID != l.End().ID && (l.Reaches(Era{ID: r.ID}) || proposed.Sub(r.at) > maxSkew)
	})
}
