package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// redialAfter spaces the attempts to reach a peer that is down.
const redialAfter = 100 * time.Millisecond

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
	delay    delay

	networked    atomic.Bool
	peers, apart sync.Map // name → *Peer
}

// NewPeers dials as id, at the addresses in t. The caller closes it.
func NewPeers(id Identity, t *topology.Topology) *Peers {
	id.Version = cmp.Or(id.Version, new(version.InForce))
	p := &Peers{Dial: dialTCP, id: id, started: time.Now()}
	p.ctx, p.close = context.WithCancelCause(context.Background())
	p.SetTopology(t)
	return p
}

// Visiting returns a way to some nodes, listed or not, by links of its own. The caller closes it, which ends those links.
func (p *Peers) Visiting(nodes ...topology.Node) *Peers {
	visit := NewPeers(p.id, &topology.Topology{Nodes: nodes})
	visit.Dial, visit.Memory = p.Dial, p.Memory
	return visit
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // pings do that
	return dialer.DialContext(ctx, "tcp", address)
}

// SetTopology changes the addresses that are dialled from now on.
func (p *Peers) SetTopology(t *topology.Topology) {
	p.topology.Store(t)
	p.networked.Store(slices.ContainsFunc(t.Nodes, func(n topology.Node) bool {
		address, err := netip.ParseAddrPort(n.RPC)
		return err != nil || !address.Addr().IsLoopback()
	}))
}

// Networked is false if all nodes have loopback addresses.
func (p *Peers) Networked() bool { return p.networked.Load() }

// Lists reports whether the topology has a node, and so an address for it.
func (p *Peers) Lists(name string) bool {
	_, listed := p.topology.Load().Node(name)
	return listed
}

// Version returns the cluster version that this node goes by. A message that is new in some version may be sent only once that is in force.
func (p *Peers) Version() *version.InForce { return p.id.Version }

// Close fails every call, now and later.
func (p *Peers) Close() { p.close(errors.New("this node is stopping")) }

// Delay returns how long peers have lately taken to answer a ping. When it is
// high, the machines are starved or the network is, and silence means less.
func (p *Peers) Delay() time.Duration { return p.delay.recent() }

// Get returns the peer of that name. Calls to one that the topology lacks fail.
func (p *Peers) Get(name string) *Peer { return p.among(&p.peers, name) }

// Apart is Get by a second link, which has a Health of its own. It is for calls whose
// replies are small, and must not wait behind the large ones of the first link.
func (p *Peers) Apart(name string) *Peer { return p.among(&p.apart, name) }

func (p *Peers) among(peers *sync.Map, name string) *Peer {
	peer, ok := peers.Load(name)
	if !ok {
		if _, listed := p.topology.Load().Node(name); !listed {
			return &Peer{peers: p, name: name} // not kept, since a peer's message may hold any name
		}
		peer, _ = peers.LoadOrStore(name, &Peer{peers: p, name: name})
	}
	return peer.(*Peer)
}

// A Peer is another node, whether it is reachable or not.
type Peer struct {
	Lag      Lag      // whoever can compare the peer with others keeps it
	Crowding Crowding // whoever hears of it keeps it

	peers *Peers
	name  string

	stuck    atomic.Bool
	received atomic.Int64 // bytes, on all its links
	echo     echoState
	slowest  delay // of its answers to pings

	// Readings of uptime, in nanoseconds.
	heardAt     atomic.Int64 // the last bytes
	askedAt     atomic.Int64 // the first ping since then, or 0
	shunnedTill atomic.Int64 // or 0

	health  atomic.Int32
	refused atomic.Bool // the last attempt to connect was

	mu    sync.Mutex // is held to change askedAt and health too
	link  *link
	timer *time.Timer // of the next check

	checked time.Duration // the silence at the last check
	watched time.Duration // how much of that counts towards Lost

	redialled bool // since the last Broke; mu guards it
	hungUp    bool // the link ended by HangUp, so the next need not wait
}

// uptime starts at an hour, so that a reading of 0 is long ago and means never.
func (p *Peer) uptime() int64 { return int64(time.Hour + time.Since(p.peers.started)) }

func (p *Peer) Name() string { return p.name }

// Send queues a one-way message, and never waits. It reports false if it
// dropped the message at once; true is no promise that it arrives. The message
// must not change afterwards.
func (p *Peer) Send(method string, message []byte) bool {
	l := p.connect()
	return l.ctx.Err() == nil && checkSize(message) == nil &&
		l.outbox.send(frame{kind: kindMessage, method: method, body: message}) == nil
}

// Refused reports whether the peer's machine has refused the last connection. That
// tells a stopped node from one that is paused or cut off, which says nothing.
func (p *Peer) Refused() bool { return p.refused.Load() }

// Linked reports whether the peer has been heard on a link that has not failed since.
func (p *Peer) Linked() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.link != nil && p.link.ctx.Err() == nil && p.heardAt.Load() >= p.link.dialledAt
}

// HangUp closes the link, unless a call waits on it. The next use dials again.
func (p *Peer) HangUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.link
	if l == nil || l.ctx.Err() != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.fail(errors.New("the link was idle"))
		p.hungUp = true
		// The peer can no longer answer a ping that is on its way, so it owes none.
		p.askedAt.Store(0)
		p.health.Store(int32(Prompt))
		p.checked, p.watched = 0, 0
	}
}

// connect returns the current link, which may have failed a moment ago.
func (p *Peer) connect() *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link == nil || p.hungUp || p.link.ctx.Err() != nil && p.link.age() > redialAfter {
		p.redialled, p.hungUp = p.link != nil, false
		p.link = dial(p)
	}
	return p.link
}
