package ingest

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// Decoding a request keeps a core for milliseconds, and Go's run queue knows no priorities. If all requests that have
// arrived were decoded at once, a cached panel would wait for all of them at each of its steps. So would the batches of those that are
// decoded, which hold ten times their bodies meanwhile. So requests wait for a turn while they are still compressed, and
// the node's spare threads stay free for all else (load.AddSpareThreads; journal 910 and 1010).
//
// A turn ends after longestTurn, so that a large request, or one that waits for something else, holds up no other.
const longestTurn = 50 * time.Millisecond

var errNoCore = failure.New(failure.Busy, "this node has no core to decode these samples, so send them again")

// coreTurns lets only as many requests be decoded at once as there are cores for them, in their order of arrival.
type coreTurns struct {
	cores int

	mu      sync.Mutex
	taken   int
	waiting []*turnWaiter
}

type turnWaiter struct {
	since time.Time
	begun chan struct{}
}

// await waits for a turn, at most as long as a write waits for its shards. The caller must call end, and may do so again.
func (c *coreTurns) await(ctx context.Context) (end func(), _ error) {
	w := &turnWaiter{time.Now(), make(chan struct{})}
	c.mu.Lock()
	c.waiting = append(c.waiting, w)
	c.release()
	queued := len(c.waiting) > 0
	c.mu.Unlock()
	if queued {
		if err := c.wait(ctx, w); err != nil {
			return nil, err
		}
	}
	leave := sync.OnceFunc(c.leave)
	lapse := time.AfterFunc(longestTurn, leave)
	return func() {
		lapse.Stop()
		leave()
	}, nil
}

func (c *coreTurns) wait(ctx context.Context, w *turnWaiter) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	select {
	case <-w.begun:
		// It would otherwise run next, in the rest of the last one's time slice, before all that have waited for that core.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.waiting, w); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
		return errNoCore
	}
	return nil // Its turn has just begun.
}

// longestWait returns how long the next request has waited for its turn.
func (c *coreTurns) longestWait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 {
		return 0
	}
	return time.Since(c.waiting[0].since)
}

func (c *coreTurns) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken--
	c.release()
}

// release begins the turns that there are cores for. The caller holds mu.
func (c *coreTurns) release() {
	for len(c.waiting) > 0 && c.taken < c.cores {
		w := c.waiting[0]
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		c.taken++
		close(w.begun)
	}
}

// A turnTaker is a request's body. It waits for the request's turn once it is whole, so that a slow sender holds none.
// A small one takes none: it costs no more than a read.
type turnTaker struct {
	io.Reader
	router *Router
	ctx    context.Context
	read   int
	end    func() // of the turn, once that has begun
}

func (t *turnTaker) Read(b []byte) (int, error) {
	n, err := t.Reader.Read(b)
	if t.read += n; err != io.EOF || t.read < leastHandOffBytes || t.end != nil {
		return n, err
	}
	t.router.strain.noteWaiting(1)
	defer t.router.strain.noteWaiting(-1)
	if t.end, err = t.router.turns.await(t.ctx); err != nil {
		return n, err
	}
	return n, io.EOF
}

// endTurn may be called at any time, and on nil.
func (t *turnTaker) endTurn() {
	if t != nil && t.end != nil {
		t.end()
	}
}
