package transport

import (
	"sync"
	"time"
)

// A link that is very slow still brings a byte now and then, so its peer stays Prompt while each reply waits for
// seconds behind the others. An echo, which is a call with no method and an empty reply, has to wait there too.
const (
	// echoEvery spaces the echoes to a peer.
	echoEvery = 100 * time.Millisecond
	// A link is clogged once an echo has taken cloggedAfter, and so many times Peers.Delay.
	cloggedAfter, cloggedDelays = time.Second, 4
	// But one that has brought this many bytes a second meanwhile is only busy, as with a large reply.
	busyRate = 4 << 20
)

// An echoState is about the last echo to a peer.
type echoState struct {
	mu       sync.Mutex
	sentAt   int64 // uptime
	received int64 // Peer.received, then
	pending  bool
}

// Echo keeps Clogged up to date. It is for a caller that waits for the peer, and asks again and again.
func (p *Peer) Echo() {
	e, now := &p.echo, p.uptime()
	e.mu.Lock()
	due := !e.pending && now-e.sentAt >= int64(echoEvery)
	if due {
		e.sentAt, e.received, e.pending = now, p.received.Load(), true
	}
	e.mu.Unlock()
	if !due {
		return
	}
	c := p.expect(nil, func([]byte, error) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.pending = false
	})
	if c.link != nil {
		c.link.outbox.send(c.frame("", nil)) // it has no body, and so always fits
	}
}

// Clogged reports whether the link to the peer holds its replies up for long, whatever its Health.
func (p *Peer) Clogged() bool {
	e := &p.echo
	e.mu.Lock()
	defer e.mu.Unlock()
	waited := time.Duration(p.uptime() - e.sentAt)
	return e.pending && waited >= cloggedAfter+cloggedDelays*p.peers.Delay() &&
		float64(p.received.Load()-e.received) < busyRate*waited.Seconds()
}
