package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
)

const (
	// maxCalls bounds the calls that one peer may have running on a server.
	maxCalls = 8192
	// replyWait is the longest that a reply waits for the others whose calls came with its own.
	replyWait = 4 * time.Millisecond
	// deafAfter is how long a server keeps a link on which not even pings arrive.
	deafAfter = 3 * giveUpAfter
)

// A serverLink is the server's end of one link.
type serverLink struct {
	server   *Server
	name     string
	role     topology.Role
	outbox   *outbox
	running  sync.WaitGroup
	resident chan *arrival            // to a goroutine that lasts as long as the link
	turns    map[string]chan struct{} // by method: see Server.InTurn

	mu      sync.Mutex
	calls   map[uint64]context.CancelFunc
	holding bool        // replies wait in the outbox,
	timer   *time.Timer // until this flushes it
}

func newServerLink(s *Server, from certs.Subject) *serverLink {
	g := &serverLink{server: s, name: from.Node, role: from.Role, outbox: newOutbox(), resident: make(chan *arrival), calls: map[uint64]context.CancelFunc{}}
	g.turns = map[string]chan struct{}{}
	for method := range s.inTurn {
		g.turns[method] = make(chan struct{}, turns)
	}
	g.timer = time.AfterFunc(replyWait, g.flush)
	return g
}

// serve returns once the connection has failed and the peer's calls have ended.
func (sl *serverLink) serve(conn net.Conn, abort func()) {
	ctx, cancel := context.WithCancel(context.Background())
	sl.running.Go(func() {
		_ = sl.outbox.drain(ctx, conn) // the peer learns of it when the connection closes
		abort()
		sl.cancelAll() // the reader may be waiting for room in the outbox
	})
	sl.running.Go(func() {
		for a := range sl.resident {
			sl.work(a)
		}
	})
	var extended time.Time
	heard := func(int) {
		if time.Since(extended) > time.Second {
			extended = time.Now()
			_ = conn.SetDeadline(extended.Add(deafAfter)) // if that fails, so does the next read
		}
	}
	heard(0)
	trusted := sl.role == sl.server.id.Role && len(sl.server.receivers) > 0
	reader := frameReader{conn: conn, pool: sl.server.Memory, trusted: trusted, holdCall: sl.server.callHolder(), heard: heard, handle: sl.handle}
	_ = reader.run()
	close(sl.resident)
	cancel()
	abort()
	sl.cancelAll()
	sl.running.Wait()
}

// An arrival is the calls of one message.
type arrival struct {
	calls      []call
	taken      atomic.Int32 // of those, by a goroutine
	unanswered atomic.Int32 // of those, and one more while the message is being read
}

type call struct {
	frame
	ctx context.Context
}

func (sl *serverLink) handle(frames []frame) {
	var a *arrival
	pinged := false
	for i, f := range frames {
		if a == nil && (f.kind == kindCall || f.kind == kindPing) {
			a = &arrival{calls: make([]call, 0, len(frames)-i)}
			a.unanswered.Store(1) // nothing leaves before this loop ends
		}
		switch f.kind {
		case kindPing:
			sl.outbox.offer(frame{kind: kindPong})
			pinged = true
		case kindMessage:
			if r := sl.server.receivers[f.method]; r != nil && sl.mayUse(f.method) && f.refused == nil {
				r(sl.name, f.body)
			}
		case kindCancel:
			sl.end(f.id)
		case kindCall:
			a.unanswered.Add(1)
			if c := sl.register(f); c.refused != nil {
				sl.answer(c, a) // here, so that a peer that floods this node is not read meanwhile
			} else {
				a.calls = append(a.calls, c)
			}
			continue // the call holds its body until it ends
		}
		f.release()
	}
	if a == nil {
		return
	}
	if a.unanswered.Add(-1) == 0 {
		sl.flush()
	} else if pinged {
		sl.hold()
	}
	if len(a.calls) > 0 {
		sl.start(a)
	}
}

// start prefers the link's resident goroutine. A new one would spend as long as a small call takes in growing its stack.
func (sl *serverLink) start(a *arrival) {
	select {
	case sl.resident <- a:
	default:
		sl.running.Go(func() { sl.work(a) })
	}
}

// work answers the calls of an arrival until none is left. It first starts another goroutine to do the
// same, which takes over if a call blocks or if there is a core to spare. Otherwise small calls run
// one after another, on a stack that is in the processor's cache.
func (sl *serverLink) work(a *arrival) {
	for first := true; ; first = false {
		taken := int(a.taken.Add(1))
		if taken > len(a.calls) {
			return
		}
		if first && taken < len(a.calls) {
			sl.running.Go(func() { sl.work(a) })
		}
		c := a.calls[taken-1]
		a.calls[taken-1] = call{} // a slow call must not keep the bodies of the others
		sl.answer(c, a)
	}
}

// answered sees to it that a reply of some size leaves: with the last one of its arrival, or else after replyWait.
func (sl *serverLink) answered(c call, a *arrival, size int) {
	switch last := a.unanswered.Add(-1) == 0; {
	case size >= copyBytes, last && c.refused != nil: // The link's reader may be who refuses, and must go on reading.
		sl.flush()
	case last:
		sl.endHold()
		sl.outbox.write()
	default:
		sl.hold()
	}
}

// hold has what is in the outbox leave after replyWait at the latest.
func (sl *serverLink) hold() {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	if !sl.holding {
		sl.holding = true
		sl.timer.Reset(replyWait)
	}
}

func (sl *serverLink) flush() {
	sl.endHold()
	sl.outbox.flush()
}

func (sl *serverLink) endHold() {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	if sl.holding {
		sl.holding = false
		sl.timer.Stop()
	}
}

func (sl *serverLink) mayUse(method string) bool {
	return sl.role == sl.server.id.Role || sl.server.shared[method]
}

// register makes a call one that can be cancelled, and refuses it if the peer has too many.
func (sl *serverLink) register(f frame) call {
	ctx, cancel := context.WithCancel(context.Background())
	sl.mu.Lock()
	defer sl.mu.Unlock()
	if earlier := sl.calls[f.id]; earlier != nil {
		earlier() // or calls that share an id would count as one
	}
	if sl.calls == nil {
		cancel() // the link has failed
	} else {
		sl.calls[f.id] = cancel
	}
	if len(sl.calls) > maxCalls {
		f.refused = failure.New(failure.Busy, "%s already runs %d calls for %s", sl.server.id.Node, maxCalls, sl.name)
	}
	return call{f, ctx}
}

func (sl *serverLink) answer(c call, a *arrival) {
	defer sl.end(c.id)
	defer c.release()
	if turn := sl.turns[c.method]; turn != nil && c.refused == nil {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-c.ctx.Done():
			c.refused = c.ctx.Err()
		}
	}
	reply := frame{kind: kindReply, id: c.id}
	var err error
	if reply.body, err = sl.run(c); err != nil {
		reply = errorFrame(c.id, err)
	}
	if len(reply.body) > largeBody {
		reply.sent = make(chan struct{})
	}
	queued := c.ctx.Err() == nil && sl.outbox.put(c.ctx, nil, reply)
	sl.answered(c, a, len(reply.body))
	// A handler's memory may stay reserved until its context ends. So end the context only once the
	// reply has left, however slow the link is.
	if queued && reply.sent != nil {
		select {
		case <-reply.sent:
		case <-c.ctx.Done():
		}
	}
}

func (sl *serverLink) run(c call) (reply []byte, err error) {
	// Recover from a panic. A failed call is retried on the next node, so one bad query could
	// otherwise crash them all.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked in a call of %q: %v\n%s", sl.server.id.Node, c.method, cause, debug.Stack())
		}
	}()
	h := sl.server.handlers[c.method]
	switch {
	case c.refused != nil:
		return nil, c.refused
	case h == nil && c.method == MethodEcho:
		return nil, nil
	case h == nil:
		return nil, failure.New(failure.Unavailable, "%s"+unknownMethod+"%q; it has %s", sl.server.id.Node, c.method, strings.Join(sl.server.methods(), ", "))
	case !sl.mayUse(c.method):
		return nil, fmt.Errorf("%s takes calls of %q only from %s nodes", sl.server.id.Node, c.method, sl.server.id.Role)
	}
	reply, err = h(c.ctx, sl.name, c.body)
	return reply, cmp.Or(err, checkSize(reply))
}

func (sl *serverLink) end(id uint64) {
	sl.mu.Lock()
	cancel := sl.calls[id]
	delete(sl.calls, id)
	sl.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}

// cancelAll ends the calls that run, and any that begin later.
func (sl *serverLink) cancelAll() {
	sl.mu.Lock()
	calls := sl.calls
	sl.calls = nil
	sl.mu.Unlock()
	for _, cancel := range calls {
		cancel()
	}
}

// unknownMethod is the same in all releases.
const unknownMethod = " has no method "

// IsUnknownMethod reports whether a call has reached a node that lacks its method, as one of an earlier release may.
func IsUnknownMethod(err error) bool {
	return err != nil && strings.Contains(err.Error(), unknownMethod)
}
