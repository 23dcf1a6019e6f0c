package transport

import (
	"sync"
	"time"
)

// A link that is very slow still brings a byte now and then, so its peer stays Prompt while each reply waits for
// seconds behind the others. An echo, which is a call that asks for no work, has to wait there too.
const (
	// MethodEcho needs no handler. One may reply with a byte, the Flow of the links that its node's work depends on.
	MethodEcho = ""
	// echoEvery spaces the echoes to a peer.
	echoEvery = 100 * time.Millisecond
	// A link is congested once an echo has taken congestedAfter, and so many times Peers.Delay.
	congestedAfter, congestedDelays = time.Second, 4
	// It is slow for slowFor after one has taken slowAfter. A full link has lulls, which that outlasts.
	slowAfter, slowFor = 250 * time.Millisecond, 3 * time.Second
	// But one that has brought this many bytes a second meanwhile is only busy, as with a large reply.
	busyRate = 4 << 20
)

// A Flow is how long a link holds up replies, whatever its peer's Health.
type Flow byte

const (
	// Clear links can take more work, as far as is known.
	Clear Flow = iota
	// Slow ones cannot, but are worth waiting for.
	Slow
	// Congested ones are gone round, if there is a better way.
	Congested
)

// An echoState is about the last echo to a peer.
type echoState struct {
	mu       sync.Mutex
	sentAt   int64 // uptime
	received int64 // Peer.received, then
	pending  bool
	slowTill int64 // uptime
	onward   Flow  // in the last reply
}

// Echo keeps Flow and Onward up to date. It is for a caller that waits for the peer, and asks again and again.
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
	c := p.expect(nil, func(reply []byte, _ error) {
		e.mu.Lock()
		defer e.mu.Unlock()
		if p.heldUp() >= slowAfter {
			e.slowTill = p.uptime() + int64(slowFor)
		}
		e.pending, e.onward = false, Clear
		if len(reply) == 1 {
			e.onward = Flow(reply[0])
		}
	})
	if c.link != nil {
		c.link.outbox.send(c.frame(MethodEcho, nil)) // it has no body, and so always fits
	}
}

// heldUp returns how long the pending echo has waited, or 0 if the link is only busy. The caller holds echo.mu.
func (p *Peer) heldUp() time.Duration {
	e := &p.echo
	waited := time.Duration(p.uptime() - e.sentAt)
	if !e.pending || float64(p.received.Load()-e.received) >= busyRate*waited.Seconds() {
		return 0
	}
	return waited
}

// Flow returns that of the link to the peer.
func (p *Peer) Flow() Flow {
	p.echo.mu.Lock()
	defer p.echo.mu.Unlock()
	switch waited := p.heldUp(); {
	case waited >= congestedAfter+congestedDelays*p.peers.Delay():
		return Congested
	case waited >= slowAfter || p.uptime() < p.echo.slowTill:
		return Slow
	}
	return Clear
}

// Onward returns the peer's last word on its own links: see MethodEcho.
func (p *Peer) Onward() Flow {
	p.echo.mu.Lock()
	defer p.echo.mu.Unlock()
	return p.echo.onward
}
