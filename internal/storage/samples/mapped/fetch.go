package mapped

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	requestsAtOnce = 64
	// A request is for up to so many pieces in a row. They take about as long to arrive as its first byte does.
	requestPieces = 32
	// StallLimit is how long a request may bring nothing.
	StallLimit = 5 * time.Second
	// Once a request has stalled, and until another has ended, each read waits only so long. So reads do not pile up behind a bucket that hangs.
	doubtfulWait = 500 * time.Millisecond
	// mostAttempts bounds a read that other reads keep robbing of its pieces.
	mostAttempts = 64
)

var errStalled = fmt.Errorf("it has sent nothing for %s", StallLimit)

// A Source is the bucket that a Cache fetches from.
type Source interface {
	fmt.Stringer
	GetRange(ctx context.Context, key string, offset, size int64, w io.Writer) error
}

// A fetcher is the part of a Cache that makes requests. A request outlasts the read that began it, for the sake of the next.
type fetcher struct {
	from    Source
	ctx     context.Context
	stop    context.CancelFunc
	turns   chan struct{} // has a token for each request
	stalled atomic.Bool   // the last request to end did
	fetched atomic.Int64

	flying  sync.Mutex
	flights map[pieceID]*flight
}

// A flight is a request that is under way.
type flight struct {
	done chan struct{}
	err  error
}

func (f *fetcher) start(from Source) {
	f.from, f.turns, f.flights = from, make(chan struct{}, requestsAtOnce), map[pieceID]*flight{}
	f.ctx, f.stop = context.WithCancel(context.Background())
}

// Fetched returns the bytes that have come from the bucket.
func (c *Cache) Fetched() int64 { return c.fetched.Load() }

// Read calls read until that does not fail with a *Missing, and fetches what it lacked in between. The cache may be nil.
func (c *Cache) Read(ctx context.Context, read func() error) error {
	var before, own int64 // Fetched at the first miss, and the bytes that the read has asked for since
	for attempts, fetched := 0, 0; ; attempts++ {
		err := read()
		missing, lacks := errors.AsType[*Missing](err)
		if !lacks {
			return err
		}
		if c == nil {
			return failure.New(failure.Unavailable, "%v, and this store has no --objstore.config-file", err)
		}
		if attempts == 0 {
			before = c.Fetched()
		}
		pieces, most := missing.sorted(), c.slots()
		robbed := c.Fetched()-before-own > int64(most)*pieceSize
		switch fetched += len(pieces); {
		case len(pieces) > most, fetched > 4*most && !robbed:
			return failure.New(failure.Execution, "the read needs more from the bucket %s than a store's cache holds, which is %d MiB: select less, or raise --objstore.cache-size",
				c.from, most*slotSize>>20)
		case fetched > 4*most, attempts == mostAttempts:
			return failure.New(failure.Busy, "other reads keep taking the room in the cache of the bucket %s: try again, or raise --objstore.cache-size", c.from)
		}
		for _, w := range pieces {
			own += int64(w.size())
		}
		if err := c.fetch(ctx, pieces); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return failure.New(failure.Unavailable, "cannot read the bucket %s: %v", c.from, err)
		}
	}
}

func (c *Cache) slots() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.most
}

// sorted returns the pieces by object, and those of tables first.
func (m *Missing) sorted() []wanted {
	m.mu.Lock()
	defer m.mu.Unlock()
	rank := map[bool]int{true: 0, false: 1}
	return slices.SortedFunc(maps.Values(m.pieces), func(a, b wanted) int {
		return cmp.Or(rank[a.isTable]-rank[b.isTable], cmp.Compare(a.object, b.object), cmp.Compare(a.number, b.number))
	})
}

// fetch returns once each of some pieces has been in the cache, or any request for them has failed.
func (c *Cache) fetch(ctx context.Context, pieces []wanted) error {
	c.now.Store(time.Now().UnixNano())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var waiting sync.WaitGroup
	watched := map[*flight]bool{}
	watch := func(f *flight) {
		if !watched[f] {
			watched[f] = true
			waiting.Go(func() {
				select {
				case <-f.done:
					if f.err != nil {
						cancel(f.err)
					}
				case <-ctx.Done():
				}
			})
		}
	}
	go c.giveUpIfStalled(ctx, cancel)
	for len(pieces) > 0 && ctx.Err() == nil {
		select {
		case c.turns <- struct{}{}:
			pieces = c.beginRequest(pieces, watch)
		case <-ctx.Done():
		}
	}
	waiting.Wait()
	return context.Cause(ctx)
}

func (c *Cache) giveUpIfStalled(ctx context.Context, cancel context.CancelCauseFunc) {
	ticker := time.NewTicker(doubtfulWait)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if c.stalled.Load() {
				cancel(errStalled)
			}
		}
	}
}

// beginRequest uses the caller's turn for the first run of pieces that nobody has fetched or is fetching. It returns those after that run.
func (c *Cache) beginRequest(pieces []wanted, watch func(*flight)) (rest []wanted) {
	c.flying.Lock()
	defer c.flying.Unlock()
	f := &flight{done: make(chan struct{})}
	var run []wanted
	for ; len(pieces) > 0 && len(run) < requestPieces; pieces = pieces[1:] {
		next := pieces[0]
		if other := c.flights[next.pieceID]; other != nil {
			watch(other)
			continue
		}
		if c.find(next.pieceID) != nil {
			continue
		}
		if len(run) > 0 && next.pieceID != (pieceID{run[0].object, run[0].number + uint(len(run))}) {
			break
		}
		run, c.flights[next.pieceID] = append(run, next), f
	}
	if len(run) == 0 {
		<-c.turns
		return pieces
	}
	watch(f)
	go c.fly(f, run)
	return pieces
}

// fly does not wait for a request that has stalled, since one to a folder cannot be cancelled. That keeps its turn until it ends.
func (c *Cache) fly(f *flight, run []wanted) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	stall := time.AfterFunc(StallLimit, func() { cancel(errStalled) })
	defer stall.Stop()
	w := &pieceWriter{cache: c, ctx: ctx, stall: stall, left: run, buffer: make([]byte, slotSize)}
	ended := make(chan error, 1)
	go func() {
		first, last := run[0], run[len(run)-1]
		err := c.from.GetRange(ctx, first.of.Key, first.offset(), last.offset()+int64(last.size())-first.offset(), w)
		<-c.turns
		ended <- err
	}()
	select {
	case f.err = <-ended:
	case <-ctx.Done():
		f.err = context.Cause(ctx)
		w.mu.Lock() // after which it keeps no piece
		defer w.mu.Unlock()
	}
	c.stalled.Store(f.err != nil && context.Cause(ctx) == errStalled)
	c.flying.Lock()
	defer c.flying.Unlock()
	for _, piece := range run {
		delete(c.flights, piece.pieceID)
	}
	close(f.done)
}

// A pieceWriter verifies and keeps the pieces of one request as they come.
type pieceWriter struct {
	cache *Cache
	ctx   context.Context
	stall *time.Timer

	mu     sync.Mutex
	left   []wanted
	buffer []byte
	filled int
}

func (w *pieceWriter) Write(b []byte) (written int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cache.fetched.Add(int64(len(b)))
	for written < len(b) && len(w.left) > 0 && err == nil {
		next := w.left[0]
		n := copy(w.buffer[w.filled:next.size()], b[written:])
		written, w.filled = written+n, w.filled+n
		switch {
		case w.ctx.Err() != nil:
			err = w.ctx.Err()
		case w.filled < next.size():
		case xxhash.Sum64(w.buffer[:w.filled]) != next.sum:
			err = fmt.Errorf("its object %s is damaged: the %d bytes from byte %d on fail their checksum", next.of.Key, w.filled, next.offset())
		default:
			w.stall.Reset(StallLimit)
			w.left, w.filled, err = w.left[1:], 0, w.cache.keep(next, w.buffer)
		}
	}
	return written, err
}
