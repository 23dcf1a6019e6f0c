package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// Calls linger on a link that has lately had fifty a second, so that those made
// at about the same time share a message.
const (
	callLinger = 3 * time.Millisecond
	callMemory = 200 * time.Millisecond
	busyCalls  = 10
)

// A link is one connection to a peer. It takes frames while it is still being
// made, and once it has failed it stays failed.
type link struct {
	peer      *Peer
	dialledAt int64           // uptime
	ctx       context.Context // ends, with the reason, when the link fails
	fail      context.CancelCauseFunc
	outbox    *outbox
	// unconfirmed says that a message was sent since the peer was last heard.
	unconfirmed atomic.Bool
	conn        atomic.Pointer[net.TCPConn] // nil until it is made
	client      atomic.Pointer[grpc.ClientConn]
	lost        int64 // packets, as of the last Lossy; Peer.mu guards it

	mu       sync.Mutex
	lastID   uint64
	calls    float64 // made lately, each fading over callMemory
	calledAt int64
	waiting  map[uint64]Done // nil once the link has failed
}

func dial(p *Peer) *link {
	now := p.uptime()
	p.askedAt.CompareAndSwap(0, now)
	l := &link{peer: p, dialledAt: now, outbox: newOutbox(), waiting: map[uint64]Done{}}
	l.ctx, l.fail = context.WithCancelCause(p.peers.ctx)
	l.outbox.offer(frame{kind: kindPing})
	context.AfterFunc(l.ctx, l.failCalls)
	go l.watch()
	go func() { l.fail(errors.New(status.Convert(l.run()).Message())) }()
	return l
}

func (l *link) age() time.Duration { return time.Duration(l.peer.uptime() - l.dialledAt) }

func (l *link) run() error {
	id := l.peer.peers.id
	node, ok := l.peer.peers.topology.Load().Node(l.peer.name)
	if !ok {
		return errors.New("it is not in the topology")
	}
	conn, err := grpc.NewClient("passthrough:///"+node.RPC,
		grpc.WithTransportCredentials(id.clientCredentials(node)),
		grpc.WithContextDialer(l.dial),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(window),
		grpc.WithStaticConnWindowSize(window),
	)
	if err != nil {
		return err
	}
	defer conn.Close()
	l.client.Store(conn)
	stream, err := conn.NewStream(id.introduce(l.ctx, l.peer.name), &streamDesc, "/"+serviceName+"/"+streamDesc.StreamName,
		grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(maxMessage))
	if err != nil {
		return err
	}
	// A failed send fails the stream, and receive has the better reason.
	go func() { _ = l.outbox.drain(l.ctx, stream) }()
	return receive(stream, l.peer.peers.Memory, false, func(batch []frame) {
		l.peer.heard(l)
		for _, f := range batch {
			f.account.Close()                       // the caller reserves what it keeps
			if done := l.claim(f.id); done != nil { // a pong's id is no call's
				done(f.result())
			}
		}
	})
}

// watch fails the link once the peer has been silent for too long.
func (l *link) watch() {
	tick := time.NewTicker(giveUpAfter / 4)
	defer tick.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-tick.C:
		}
		if l.idle() || time.Duration(l.peer.uptime()-l.peer.heardAt.Load()) < giveUpAfter/4 {
			continue
		}
		if silence := l.peer.Silence(); min(silence, l.age()) >= giveUpAfter+16*l.peer.peers.Delay() {
			l.fail(fmt.Errorf("silent for %s", silence.Round(time.Second)))
		}
	}
}

// idle reports whether nothing that was sent could be stuck.
func (l *link) idle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) == 0 && !l.unconfirmed.Load() && l.peer.Overdue() == 0
}

// expect makes room for the reply to a new call, and says how long the call
// should wait for others. On a quiet link that is not at all.
func (l *link) expect(done Done) Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		return Call{}
	}
	l.lastID++
	l.waiting[l.lastID] = done
	c := Call{link: l, id: l.lastID}
	now := l.peer.uptime()
	l.calls = l.calls*math.Exp(-float64(now-l.calledAt)/float64(callMemory)) + 1
	l.calledAt = now
	if l.calls > busyCalls {
		c.linger = callLinger
	}
	return c
}

// claim ends the wait for a call. Only the first claim gets its Done.
func (l *link) claim(id uint64) Done {
	l.mu.Lock()
	defer l.mu.Unlock()
	done := l.waiting[id]
	delete(l.waiting, id)
	return done
}
