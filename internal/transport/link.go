package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A link is one connection to a peer. It takes frames while it is still being
// made, and once it has failed it stays failed.
type link struct {
	peer    *Peer
	dialled time.Time
	ctx     context.Context // ends, with the reason, when the link fails
	fail    context.CancelCauseFunc
	outbox  *outbox

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan frame
}

func dial(p *Peer) *link {
	l := &link{peer: p, dialled: time.Now(), outbox: newOutbox(), waiting: map[uint64]chan frame{}}
	l.ctx, l.fail = context.WithCancelCause(p.peers.ctx)
	p.askedAt.CompareAndSwap(0, uptime())
	l.outbox.offer(frame{kind: kindPing})
	go l.watch()
	go func() { l.fail(errors.New(status.Convert(l.run()).Message())) }()
	return l
}

func (l *link) run() error {
	id := l.peer.peers.id
	node, ok := l.peer.peers.topology.Load().Node(l.peer.name)
	if !ok {
		return errors.New("it is not in the topology")
	}
	conn, err := grpc.NewClient("passthrough:///"+node.RPC,
		grpc.WithTransportCredentials(id.credentials()),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(window),
		grpc.WithStaticConnWindowSize(window),
	)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(l.ctx,
		keyProtocol, protocolVersion, keyCluster, id.Cluster, keyFrom, id.Node, keyTo, l.peer.name)
	stream, err := conn.NewStream(ctx, &streamDesc, "/"+serviceName+"/"+streamDesc.StreamName,
		grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(MaxBody+2*outboxBytes))
	if err != nil {
		return err
	}
	// A failed send fails the stream, and receive has the better reason.
	go func() { _ = l.outbox.drain(l.ctx, stream) }()
	return receive(stream, func(f frame) {
		l.peer.heard()
		if f.kind == kindPong {
			return
		}
		if reply := l.claim(f.id); reply != nil {
			reply <- f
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
		if time.Duration(uptime()-l.peer.heardAt.Load()) < giveUpAfter/4 {
			continue
		}
		if silence := l.peer.Silence(); min(silence, time.Since(l.dialled)) >= giveUpAfter {
			l.fail(fmt.Errorf("silent for %s", silence.Round(time.Second)))
		}
	}
}

// expect makes room for the reply to a new call.
func (l *link) expect() (id uint64, reply <-chan frame) {
	c := make(chan frame, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	l.waiting[l.lastID] = c
	return l.lastID, c
}

// claim ends the wait for a call. Only the first claim gets its channel.
func (l *link) claim(id uint64) chan<- frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.waiting[id]
	delete(l.waiting, id)
	return c
}
