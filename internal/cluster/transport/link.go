package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A link is one connection to a peer. It takes frames while it is still being
// made, and once it has failed it stays failed.
type link struct {
	peer      *Peer
	dialledAt int64           // uptime
	ctx       context.Context // ends, with the reason, when the link fails
	fail      context.CancelCauseFunc
	outbox    *outbox
	conn      atomic.Pointer[net.TCPConn] // nil until it is made
	lost      int64                       // packets, as of the last Lossy; Peer.mu guards it

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]Done // nil once the link has failed
}

// dial starts a link, which opens with a ping. The caller holds p.mu.
func dial(p *Peer) *link {
	l := &link{peer: p, dialledAt: p.uptime(), outbox: newOutbox(), waiting: map[uint64]Done{}}
	l.ctx, l.fail = context.WithCancelCause(p.peers.ctx)
	p.expectSign()
	l.outbox.send(frame{kind: kindPing})
	context.AfterFunc(l.ctx, l.failCalls)
	go func() { l.fail(l.run()) }()
	return l
}

func (l *link) age() time.Duration { return time.Duration(l.peer.uptime() - l.dialledAt) }

func (l *link) run() error {
	peers := l.peer.peers
	node, ok := peers.topology.Load().Node(l.peer.name)
	if !ok {
		return errors.New("it is not in the topology")
	}
	raw, err := l.dial(l.ctx, node.RPC)
	if err != nil {
		return err
	}
	context.AfterFunc(l.ctx, func() { _ = raw.Close() })
	conn, err := peers.id.introduce(raw, node)
	if err != nil {
		return err
	}
	go func() { l.fail(l.outbox.drain(l.ctx, conn)) }()
	reader := frameReader{conn: conn, pool: peers.Memory, heard: func(bytes int) { l.peer.heard(l, bytes) }, handle: l.handle}
	return reader.run()
}

func (l *link) handle(frames []frame) {
	for _, f := range frames {
		if f.release(); f.kind != kindReply && f.kind != kindError { // the caller reserves what it keeps
			continue
		}
		if done := l.claim(f.id); done != nil {
			done(f.result())
		}
	}
}

// expect makes room for the reply to a new call. The call has no link if this one has failed.
func (l *link) expect(done Done) Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		return Call{}
	}
	l.lastID++
	l.waiting[l.lastID] = done
	return Call{link: l, id: l.lastID}
}

// claim ends the wait for a call. Only the first claim gets its Done.
func (l *link) claim(id uint64) Done {
	l.mu.Lock()
	defer l.mu.Unlock()
	done := l.waiting[id]
	delete(l.waiting, id)
	return done
}
