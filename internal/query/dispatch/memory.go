package dispatch

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// mostWaiting is how many of one client's stages and tasks may wait for memory before new stages are shed.
const mostWaiting = 64

// A memoryQueue is admission control for the part of a node's memory that large stages may use.
// Without it they would all begin, and all run out of memory. Clients take turns: each has a line of
// its own, and only the first of each line waits for the bytes.
type memoryQueue struct {
	size int64
	free *semaphore.Weighted

	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	first   *semaphore.Weighted
	waiting int
}

func newMemoryQueue(size int64) *memoryQueue {
	return &memoryQueue{size: size, free: semaphore.NewWeighted(size), lines: map[string]*line{}}
}

// AwaitMemory waits until a large stage, or one of its tasks, can expect to find so many
// bytes. A stage that has begun is not shed, since its work would be lost. The caller must call leave.
func (r *Read) AwaitMemory(ctx context.Context, bytes int64, begun bool) (leave func(), err error) {
	if r.memoryQueue == nil {
		return func() {}, nil
	}
	return r.memoryQueue.await(ctx, r.Sender.Client, bytes, begun || r.Sender.Rule)
}

func (r *memoryQueue) await(ctx context.Context, client string, bytes int64, patient bool) (leave func(), err error) {
	l, waiting := r.count(client, +1)
	defer r.count(client, -1)
	if waiting > mostWaiting && !patient {
		return nil, failure.New(failure.Shed,
			"client %q has too many large queries waiting for a query node's memory: try again, add query nodes, or raise --memory-limit", client)
	}
	if err := l.first.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.first.Release(1)
	bytes = min(bytes, r.size)
	if err := r.free.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { r.free.Release(bytes) }, nil
}

// count changes the length of a client's line, which lasts only while it has any.
func (r *memoryQueue) count(client string, by int) (_ *line, waiting int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lines[client]
	if l == nil {
		l = &line{first: semaphore.NewWeighted(1)}
		r.lines[client] = l
	}
	if l.waiting += by; l.waiting == 0 {
		delete(r.lines, client)
	}
	return l, l.waiting
}
