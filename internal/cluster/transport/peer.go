package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

const (
	// pingAfter is how long a peer that somebody waits for may be quiet
	// before it is asked for a sign of life.
	pingAfter = 15 * time.Millisecond
	// lostAfter leaves time to tell a client, within 2 s, that a shard is lost.
	lostAfter = 1200 * time.Millisecond
	// giveUpAfter is the silence after which a link is dropped and dialled
	// anew. TCP's own retries back off to minutes, long after a cut has healed.
	giveUpAfter = 5 * time.Second
	// redialAfter spaces the attempts to reach a peer that is down.
	redialAfter = 100 * time.Millisecond
)

// Peers is a node's way to the other nodes. It dials each on first use.
type Peers struct {
	// Dial uses TCP, unless it is replaced before the first call.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Memory holds large replies while they arrive. It is set before the first call; nil is no limit.
	Memory *budget.Pool

	started  time.Time
	id       Identity
	topology atomic.Pointer[topology.Topology]
	ctx      context.Context
	close    context.CancelCauseFunc
	peers    sync.Map // name → *Peer
	delay    delay
}

// NewPeers dials as id, at the addresses in t. The caller closes it.
func NewPeers(id Identity, t *topology.Topology) *Peers {
	p := &Peers{Dial: dialTCP, id: id, started: time.Now()}
	p.ctx, p.close = context.WithCancelCause(context.Background())
	p.SetTopology(t)
	return p
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// SetTopology changes the addresses that are dialled from now on.
func (p *Peers) SetTopology(t *topology.Topology) { p.topology.Store(t) }

// Close fails every call, now and later.
func (p *Peers) Close() { p.close(errors.New("this node is stopping")) }

// Delay returns how long peers have lately taken to answer a ping. When it is
// high, the machines are starved or the network is, and silence means less.
func (p *Peers) Delay() time.Duration { return p.delay.recent() }

// Patience returns the silence after which a peer counts as lost.
func (p *Peers) Patience() time.Duration { return lostAfter + 16*p.Delay() }

// Get returns the peer of that name. Calls to one that the topology lacks fail.
func (p *Peers) Get(name string) *Peer {
	peer, ok := p.peers.Load(name)
	if !ok {
		if _, listed := p.topology.Load().Node(name); !listed {
			return &Peer{peers: p, name: name} // not kept, since a peer's message may hold any name
		}
		peer, _ = p.peers.LoadOrStore(name, &Peer{peers: p, name: name})
	}
	return peer.(*Peer)
}

// A Peer is another node, whether it is reachable or not.
type Peer struct {
	peers *Peers
	name  string

	// Readings of uptime, in nanoseconds.
	heardAt atomic.Int64 // the last frame
	askedAt atomic.Int64 // the first ping since that frame, or 0

	refused atomic.Bool // the last attempt to connect was

	mu   sync.Mutex
	link *link
}

// uptime starts at an hour, so that a reading of 0 is long ago and means never.
func (p *Peer) uptime() int64 { return int64(time.Hour + time.Since(p.peers.started)) }

func (p *Peer) Name() string { return p.name }

// Send queues a one-way message, and never waits. It reports false if it
// dropped the message at once; true is no promise that it arrives. The message
// must not change afterwards.
func (p *Peer) Send(method string, message []byte) bool {
	l := p.connect()
	l.unconfirmed.Store(true)
	return l.ctx.Err() == nil && checkSize(message) == nil &&
		l.outbox.offer(frame{kind: kindMessage, method: method, body: message}) == nil
}

// Silence returns how long the peer has owed a sign of life. Asking is what
// sends the ping, so a caller that waits for a peer asks again and again. A
// peer answers pings however long its calls take.
func (p *Peer) Silence() time.Duration {
	now := p.uptime()
	if asked := p.askedAt.Load(); asked != 0 {
		p.connect() // a new link starts with a ping
		return time.Duration(max(0, now-asked))
	}
	if now-p.heardAt.Load() > int64(pingAfter) && p.askedAt.CompareAndSwap(0, now) {
		p.connect().outbox.offer(frame{kind: kindPing})
	}
	return 0
}

// Overdue is Silence without the ping: what is known already.
func (p *Peer) Overdue() time.Duration {
	if asked := p.askedAt.Load(); asked != 0 {
		return time.Duration(p.uptime() - asked)
	}
	return 0
}

// Refused reports whether the peer's machine has refused the last connection. That
// tells a stopped node from one that is paused or cut off, which says nothing.
func (p *Peer) Refused() bool { return p.refused.Load() }

func (p *Peer) heard(l *link) {
	now := p.uptime()
	p.heardAt.Store(now)
	l.unconfirmed.Store(false)
	if asked := p.askedAt.Swap(0); asked != 0 {
		p.peers.delay.observe(time.Duration(now - max(asked, l.dialledAt))) // a peer that was down is not a slow one
	}
}

// connect returns the current link, which may have failed a moment ago.
func (p *Peer) connect() *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link == nil || p.link.ctx.Err() != nil && p.link.age() > redialAfter {
		p.link = dial(p)
	}
	return p.link
}
